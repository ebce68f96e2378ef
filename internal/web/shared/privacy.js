// The conversion of internal/consent/privacy/accounting.go, which explains it.

export const UNITS_PER_RHO = 1e9;
const DELTA = 1e-7;

/** Returns the epsilon of a budget or of its spent part, for the removal of a patient's updates. */
export function computeEpsilon(rhoUnits) {
  const rho = Number(rhoUnits) / UNITS_PER_RHO;
  let [low, high] = [0, 1 / DELTA];
  for (let step = 0; step < 100; step++) {
    const middle = (low + high) / 2;
    if (rho * middle ** 2 + Math.log((1 + middle) * DELTA) < 0) low = middle;
    else high = middle;
  }
  const alpha = 1 + high;
  return Math.max(0, alpha * rho + Math.log(high / alpha) - Math.log(alpha * DELTA) / high);
}

/** Rounds up to two decimals, so that the page never understates a privacy loss. */
export const formatEpsilon = (rhoUnits, language) => (Math.ceil(100 * computeEpsilon(rhoUnits)) / 100).toLocaleString(language);
