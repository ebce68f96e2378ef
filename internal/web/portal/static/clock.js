// Ledger time. The device's clock may be wrong, and may change between two refreshes.

import { getState } from './store.js';

// sample pairs a ledger time with the monotonic time at which this tab received it.
let sample = null;

export function recordLedgerTime(timeMs) {
  sample = { timeMs, receiveTimeMs: performance.now() };
}

/**
 * Returns a lower bound of ledger time, or 0 if the page has never learned it.
 * An expiry that is computed from it is never later than the patient intends.
 */
export function getLedgerTimeMs() {
  return Math.max(getState().ledgerTimeMs, sample ? sample.timeMs + Math.floor(performance.now() - sample.receiveTimeMs) : 0);
}
