// Calls of the control API, which the portal's server relays to a ledger replica.

import { sleep } from './shared/dom.js';

const ATTEMPT_TIMEOUT_MS = 15_000;
const MIN_RETRY_DELAY_MS = 300;
const MAX_RETRY_DELAY_MS = 3_000;

/** The ledger's final answer to a request that changed nothing. reason lacks the enum's prefix. */
export class Rejection extends Error {
  constructor(detail) {
    super(detail.message);
    this.reason = detail.reason.replace('REJECTION_REASON_', '');
    this.timeMs = Number(detail.timeMs ?? 0);
  }
}

/** Makes one attempt. After any error but a Rejection, the outcome of a write is unknown. */
export async function fetchJson(path, options) {
  const response = await fetch(path, { ...options, signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS) });
  const body = await response.json();
  if (response.ok) return body;
  const detail = body.details?.find(({ type }) => type === 'fedfence.v1.Rejection');
  throw detail ? new Rejection(detail.debug) : new Error(`${path} returned status ${response.status}: ${body.message}`);
}

export function callLedger(procedure, request) {
  return fetchJson(`/fedfence.v1.${procedure}`, { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: JSON.stringify(request) });
}

/**
 * Repeats attempt while isNeeded returns true. It returns { response } or
 * { rejection }, or null once the request is no longer needed.
 */
export async function retryUntilAnswered(isNeeded, attempt) {
  for (let delayMs = MIN_RETRY_DELAY_MS; isNeeded(); delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
    try {
      return { response: await attempt() };
    } catch (error) {
      if (error instanceof Rejection) return { rejection: error };
    }
    await sleep(delayMs * (0.5 + Math.random()));
  }
  return null;
}
