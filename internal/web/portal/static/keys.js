// P-256 key pairs whose private key no script can export. publicKey is in the protocol's form.

import { encodeInteger } from './payload.js';
import { encodeBase64, encodeHex } from './shared/bytes.js';

const ALGORITHM = { name: 'ECDSA', namedCurve: 'P-256' };
const ALGORITHM_BYTE = 2;
const UNCOMPRESSED_POINT_BYTE = 4;
const FIELD_PRIME = 2n ** 256n - 2n ** 224n + 2n ** 192n + 2n ** 96n - 1n;
const BASE_POINT = [
  0x6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296n, 0x4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5n,
];

export async function generateKey() {
  const { privateKey, publicKey } = await crypto.subtle.generateKey(ALGORITHM, false, ['sign']);
  return { privateKey, publicKey: [ALGORITHM_BYTE, ...new Uint8Array(await crypto.subtle.exportKey('raw', publicKey))] };
}

const reduceElement = (value) => ((value % FIELD_PRIME) + FIELD_PRIME) % FIELD_PRIME;

/** Computes the modular inverse with the extended Euclidean algorithm. */
function invertElement(value) {
  let [remainder, nextRemainder, coefficient, nextCoefficient] = [FIELD_PRIME, reduceElement(value), 0n, 1n];
  while (nextRemainder > 0n) {
    [coefficient, nextCoefficient] = [nextCoefficient, coefficient - (remainder / nextRemainder) * nextCoefficient];
    [remainder, nextRemainder] = [nextRemainder, remainder % nextRemainder];
  }
  return coefficient;
}

/** The points must not be each other's inverse, which no scalar below the group order causes. */
function addPoints([x1, y1], [x2, y2]) {
  const slope = reduceElement(x1 === x2 ? (3n * x1 * x1 - 3n) * invertElement(2n * y1) : (y2 - y1) * invertElement(x2 - x1));
  const x = reduceElement(slope * slope - x1 - x2);
  return [x, reduceElement(slope * (x1 - x) - y1)];
}

/**
 * Returns the key pair of a 32-byte scalar. WebCrypto imports a private key only together with
 * its public point, and has no operation that computes one. This is not constant-time: it runs
 * once, on the patient's own input.
 */
export async function importKey(scalar) {
  let point = BASE_POINT;
  for (const bit of BigInt(`0x${encodeHex(scalar)}`).toString(2).slice(1)) {
    point = addPoints(point, point);
    if (bit === '1') point = addPoints(point, BASE_POINT);
  }
  const coordinates = point.map((coordinate) => encodeInteger(32, coordinate));
  const [x, y, d] = [...coordinates, scalar].map((bytes) => encodeBase64(bytes).replaceAll('+', '-').replaceAll('/', '_').replace('=', ''));
  const privateKey = await crypto.subtle.importKey('jwk', { kty: 'EC', crv: 'P-256', x, y, d }, ALGORITHM, false, ['sign']);
  return { privateKey, publicKey: [ALGORITHM_BYTE, UNCOMPRESSED_POINT_BYTE, ...coordinates.flat()] };
}
