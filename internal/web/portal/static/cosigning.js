// Whether the exchange's witness has confirmed a revocation. The portal's server verifies the cosignatures in its receipt.

import { translateKey } from './language.js';
import { fetchReceipt } from './refresh.js';
import { createUserText, sleep } from './shared/dom.js';

// The witness usually needs less than the first delay, which doubles after each unconfirmed receipt.
const FIRST_DELAY_MS = 1_000;
const MAX_DELAY_MS = 60_000;
const UNREVOKING_KINDS = ['GRANT', 'RESTORE', 'EXCLUSION', 'KEY_AUTHORIZATION'];

// The key has the time too, because a restored cluster reuses positions.
const checksByEvent = new Map();
let handleChange;

/** listener must render the page, which starts the next check of each unconfirmed revocation that it shows. */
export function observeCosigning(listener) {
  handleChange = listener;
}

/** The audit is only the ledger's word, so the cosigned record must be the revocation that the page shows. */
async function runCheck(check, { position, timeMs, studyId }) {
  check.isRunning = true;
  check.isCosigned = await fetchReceipt(position).then(({ cosigned }) => cosigned?.timeMs === timeMs && Boolean(cosigned.revokedStudyIds?.includes(studyId)), () => false);
  if (!check.isCosigned) await sleep(check.delayMs);
  Object.assign(check, { isRunning: false, delayMs: Math.min(2 * check.delayMs, MAX_DELAY_MS) });
  handleChange();
}

/** Returns a sentence about an event of the audit, or null if it is no revocation, or the exchange has no witness. */
export function describeCosigning({ config }, event) {
  if (!config?.witnessName || !event || UNREVOKING_KINDS.includes(event.kind ?? 'GRANT')) return null;
  const key = `${event.position}/${event.timeMs}/${event.studyId}`;
  if (!checksByEvent.has(key)) checksByEvent.set(key, { delayMs: FIRST_DELAY_MS });
  const check = checksByEvent.get(key);
  if (!check.isCosigned && !check.isRunning) runCheck(check, event);
  return translateKey(check.isCosigned ? 'cosigned' : 'notCosigned', { witness: createUserText(config.witnessName) });
}
