// The signed byte formats of docs/device-protocol.md.

import { decodeBase64, decodeHex, encodeBase64, encodeHex } from './shared/bytes.js';

export const ALL_STUDIES = 0;
export const MAX_DEVICE_COUNT = 8;
const P256_ALGORITHM_BYTE = 2;
const CROCKFORD_DIGITS = '0123456789ABCDEFGHJKMNPQRSTVWXYZ';

const encodeInteger = (byteCount, value) => decodeHex(BigInt(value).toString(16).padStart(2 * byteCount, '0'));
const encodeVariable = (bytes) => [bytes.length, ...bytes];
const encodeText = (text) => encodeVariable(new TextEncoder().encode(text));
const computeHash = async (bytes) => [...new Uint8Array(await crypto.subtle.digest('SHA-256', Uint8Array.from(bytes)))];

/** Returns a P-256 key pair whose private key no script can export. publicKey is in the protocol's form. */
export async function generateKey() {
  const { privateKey, publicKey } = await crypto.subtle.generateKey({ name: 'ECDSA', namedCurve: 'P-256' }, false, ['sign']);
  return { privateKey, publicKey: [P256_ALGORITHM_BYTE, ...new Uint8Array(await crypto.subtle.exportKey('raw', publicKey))] };
}

/** Returns a SignedPayload in its JSON form. */
async function signPayload(identity, tag, fields) {
  const payload = Uint8Array.from([
    encodeText(tag), decodeHex(identity.clusterId), [...crypto.getRandomValues(new Uint8Array(16))],
    decodeHex(identity.patientId), encodeInteger(4, identity.keyGeneration), fields,
  ].flat(Infinity));
  const signature = await crypto.subtle.sign({ name: 'ECDSA', hash: 'SHA-256' }, identity.privateKey, payload);
  return { payload: encodeBase64(payload), signature: encodeBase64(new Uint8Array(signature)) };
}

/** termsDocument is in base64. A study has none at cluster version 1, which accepts only format 1. */
export async function signGrant(identity, { studyId, previousPosition, termsDocument, scope, expiryMs, deviceKeys }) {
  return signPayload(identity, termsDocument ? 'fedfence/grant/2' : 'fedfence/grant/1', [
    encodeInteger(4, studyId), encodeInteger(8, previousPosition), termsDocument ? await computeHash(decodeBase64(termsDocument)) : [],
    encodeText(scope.purpose), scope.fields.length, scope.fields.map(encodeText), encodeInteger(8, scope.compensation), encodeText(scope.currency),
    encodeInteger(8, expiryMs), deviceKeys.length, deviceKeys.map((key) => encodeVariable(decodeHex(key))),
  ]);
}

export const signRevocation = (identity, studyId) => signPayload(identity, 'fedfence/revocation/1', encodeInteger(4, studyId));
export const signAuditRequest = (identity, timeMs) => signPayload(identity, 'fedfence/audit-request/1', encodeInteger(8, timeMs));

export async function computePairingCode(identity) {
  return `01${identity.patientId}${encodeHex((await computeHash(identity.publicKey)).slice(0, 16))}`;
}

/** Returns the patient ID of an enrollment code: bytes 5 to 20 of the 30 that follow the colon in Base32. */
export function getInvitedPatientId(code) {
  const digits = [...code.split(':').at(-1).toUpperCase()].map((character) => CROCKFORD_DIGITS.indexOf(character)).filter((digit) => digit >= 0);
  return encodeHex(encodeInteger(30, digits.reduce((value, digit) => 32n * value + BigInt(digit), 0n)).slice(5, 21));
}

/** Returns a device key in canonical hexadecimal, or null if text is not an Ed25519 or P-256 key. */
export function parseDeviceKey(text) {
  const digits = text.replace(/[\s-]/g, '').toLowerCase();
  return /^(01[0-9a-f]{64}|0204[0-9a-f]{128})$/.test(digits) ? digits : null;
}
