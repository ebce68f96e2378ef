// The signed byte formats of docs/device-protocol.md.

import { decodeBase64, decodeHex, encodeBase64, encodeHex } from './shared/bytes.js';

export const ALL_STUDIES = 0;
export const MAX_DEVICE_COUNT = 8;
const NONCE_SIZE = 16;

export const encodeInteger = (byteCount, value) => decodeHex(BigInt(value).toString(16).padStart(2 * byteCount, '0'));
const encodeVariable = (bytes) => [bytes.length, ...bytes];
const encodeText = (text) => encodeVariable(new TextEncoder().encode(text));
export const computeHash = async (bytes) => [...new Uint8Array(await crypto.subtle.digest('SHA-256', Uint8Array.from(bytes)))];

/** Returns a SignedPayload in its JSON form. */
async function signBytes(identity, bytes) {
  const payload = Uint8Array.from(bytes);
  const signature = await crypto.subtle.sign({ name: 'ECDSA', hash: 'SHA-256' }, identity.privateKey, payload);
  const signerKey = identity.signerKey && encodeBase64(identity.signerKey);
  return { payload: encodeBase64(payload), signature: encodeBase64(new Uint8Array(signature)), signerKey };
}

function signPayload(identity, tag, fields, nonce = crypto.getRandomValues(new Uint8Array(NONCE_SIZE))) {
  return signBytes(identity, [
    encodeText(tag), decodeHex(identity.clusterId), [...nonce],
    decodeHex(identity.patientId), encodeInteger(4, identity.keyGeneration), fields,
  ].flat(Infinity));
}

/** Returns the IDs and the nonce of a signed payload, in hexadecimal. */
export function parseHeader({ payload }) {
  const [tagSize, ...bytes] = decodeBase64(payload);
  const [clusterId, nonce, patientId] = encodeHex(bytes.slice(tagSize)).match(/.{32}/g);
  return { clusterId, nonce, patientId };
}

/** termsDocument is in base64. A study has none at cluster version 1, which accepts only format 1. */
export async function signGrant(identity, { studyId, previousPosition, termsDocument, scope, expiryMs, deviceKeys }) {
  return signPayload(identity, termsDocument ? 'fedfence/grant/2' : 'fedfence/grant/1', [
    encodeInteger(4, studyId), encodeInteger(8, previousPosition), termsDocument ? await computeHash(decodeBase64(termsDocument)) : [],
    encodeText(scope.purpose), scope.fields.length, scope.fields.map(encodeText), encodeInteger(8, scope.compensation), encodeText(scope.currency),
    encodeInteger(8, expiryMs), deviceKeys.length, deviceKeys.map((key) => encodeVariable(decodeHex(key))),
  ]);
}

export const signRevocation = (identity, studyId, nonce) => signPayload(identity, 'fedfence/revocation/1', encodeInteger(4, studyId), nonce);
export const signAuditRequest = (identity, timeMs) => signPayload(identity, 'fedfence/audit-request/1', encodeInteger(8, timeMs));

/** The nonce comes from the random key, so every tab and every page load signs the same write. */
export function signKeyAuthorization(identity, publicKey) {
  return signPayload(identity, 'fedfence/key-authorization/1', encodeVariable(publicKey), publicKey.slice(-NONCE_SIZE));
}
