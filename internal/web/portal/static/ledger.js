// Calls of the control API, which the portal's server relays to the ledger replicas.

import { sleep } from './shared/dom.js';

// The first timeout allows for DNS, TCP, TLS and the request at a round trip of 3 s.
const MIN_TIMEOUT_MS = 20_000;
const MAX_TIMEOUT_MS = 160_000;
const MIN_HEDGE_TIMEOUT_MS = 2_000;
const HEDGE_ROUND_TRIP_COUNT = 5;
const FIRST_RETRY_BOUND_MS = 500;
const MAX_RETRY_BOUND_MS = 2_000;
// The header Retry-After delays a request by at most its age plus this.
const BASE_RETRY_AFTER_MS = 5_000;

// timeoutsByPath doubles after each expiry, and follows the latency of each response.
const timeoutsByPath = new Map();
let roundTripMs = 0;

/** The ledger's final answer to a request that changed nothing. reason lacks the enum's prefix. */
export class Rejection extends Error {
  constructor(detail) {
    super(detail.message);
    this.reason = detail.reason.replace('REJECTION_REASON_', '');
    this.timeMs = Number(detail.timeMs ?? 0);
  }
}

/** Fetches a whole response, and fails once no byte has arrived for timeoutMs. */
async function fetchText(path, options, timeoutMs) {
  const controller = new AbortController();
  const startTimeMs = performance.now();
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), timeoutMs);
  };
  try {
    restartTimer();
    const response = await fetch(path, { ...options, signal: controller.signal });
    const latencyMs = performance.now() - startTimeMs;
    const retryAfterMs = 1000 * Number(response.headers.get('Retry-After')) || 0;
    const chunks = [];
    for (const reader = response.body.getReader(); ;) {
      restartTimer();
      const { done, value } = await reader.read();
      if (done) return { status: response.status, text: await new Blob(chunks).text(), latencyMs, retryAfterMs };
      chunks.push(value);
    }
  } finally {
    clearTimeout(timer);
  }
}

function parseResponse(path, { status, text, retryAfterMs }) {
  const body = JSON.parse(text);
  if (status === 200) return body;
  const detail = body.details?.find(({ type }) => type === 'fedfence.v1.Rejection');
  if (detail) throw new Rejection(detail.debug);
  throw Object.assign(new Error(`${path} returned status ${status}: ${body.message}`), { retryAfterMs });
}

/** Calls sendRequest with the path's current timeout, and adapts that timeout. */
async function sendWithAdaptiveTimeout(path, sendRequest) {
  const timeoutMs = timeoutsByPath.get(path) ?? MIN_TIMEOUT_MS;
  const setNextTimeout = (nextMs) => timeoutsByPath.set(path, Math.max(MIN_TIMEOUT_MS, Math.min(nextMs, MAX_TIMEOUT_MS)));
  try {
    const response = await sendRequest(timeoutMs);
    // The relay reports its own expiry after half of the timeout, which this doubles too.
    setNextTimeout(4 * response.latencyMs);
    return response;
  } catch (error) {
    if (error.name === 'AbortError') setNextTimeout(2 * timeoutMs);
    throw error;
  }
}

export async function fetchConfig() {
  const path = '/config.json';
  const response = await sendWithAdaptiveTimeout(path, (timeoutMs) => fetchText(path, {}, timeoutMs));
  roundTripMs = response.latencyMs;
  return parseResponse(path, response);
}

/** Makes one attempt. After any error but a Rejection, the outcome of a write is unknown. */
export async function callLedger(procedure, request, fixedTimeoutMs) {
  const path = `/fedfence.v1.${procedure}`;
  const sendRequest = (timeoutMs) => fetchText(path, {
    method: 'POST', body: JSON.stringify(request),
    // The relay answers before the timeout, which would close the connection.
    headers: { 'Content-Type': 'application/json', 'Connect-Timeout-Ms': Math.ceil(timeoutMs / 2) },
  }, timeoutMs);
  return parseResponse(path, await (fixedTimeoutMs ? sendRequest(fixedTimeoutMs) : sendWithAdaptiveTimeout(path, sendRequest)));
}

function getHedgeTimeoutMs(failureCount) {
  return Math.min(Math.max(MIN_HEDGE_TIMEOUT_MS, HEDGE_ROUND_TRIP_COUNT * roundTripMs) * 2 ** failureCount, MIN_TIMEOUT_MS);
}

/**
 * Repeats makeAttempt(fixedTimeoutMs) while isNeeded returns true. It returns
 * { response } or { rejection }, or null once the request is no longer needed.
 *
 * At most two attempts are open. One has the adaptive timeout, so that it completes
 * on any link, and waits at the relay for the end of an outage. The other covers the loss of that
 * connection. Its timeout doubles, so that a backlog does not fill the portal's link with handshakes.
 * Each also waits for Retry-After, with which the relay spreads a backlog over the time that it needs.
 */
export async function retryUntilAnswered(isNeeded, makeAttempt) {
  const startTimeMs = performance.now();
  let isAnswered = false;
  const repeatAttempts = async (getFixedTimeoutMs) => {
    for (let failureCount = 0; !isAnswered && isNeeded(); failureCount++) {
      let retryAfterMs;
      try {
        return { response: await makeAttempt(getFixedTimeoutMs?.(failureCount)) };
      } catch (error) {
        if (error instanceof Rejection) return { rejection: error };
        retryAfterMs = Math.min(error.retryAfterMs ?? 0, BASE_RETRY_AFTER_MS + performance.now() - startTimeMs);
      }
      await sleep(Math.max(retryAfterMs, Math.min(FIRST_RETRY_BOUND_MS * 2 ** failureCount, MAX_RETRY_BOUND_MS) * (1 + Math.random()) / 2));
    }
    return null;
  };
  const answer = await Promise.race([repeatAttempts(), sleep(getHedgeTimeoutMs(0)).then(() => repeatAttempts(getHedgeTimeoutMs))]);
  isAnswered = true;
  return answer;
}
