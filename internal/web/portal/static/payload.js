// The signed byte formats of docs/reference/device-protocol.md.

import { decodeBase64, decodeHex, encodeBase64, encodeHex } from './shared/bytes.js';

export const ALL_STUDIES = 0;
export const MAX_DEVICE_COUNT = 8;
const NONCE_SIZE = 16;
const VALIDITY_NONCE_PREFIX = new TextEncoder().encode('expiry');
const HASH_SIZE = 32;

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

/** Signs the payload of getFields with validity, and adds the signature without it, which devices of earlier releases verify. */
async function signBothFormats(identity, validity, getTag, getFields, nonce = crypto.getRandomValues(new Uint8Array(NONCE_SIZE))) {
  if (!validity) return signPayload(identity, getTag(false), getFields(false), nonce);
  // The prefix makes the ledger refuse the earlier format as a write.
  const markedNonce = [...VALIDITY_NONCE_PREFIX, ...nonce.slice(VALIDITY_NONCE_PREFIX.length)];
  const earlier = await signPayload(identity, getTag(false), getFields(false), markedNonce);
  return { ...await signPayload(identity, getTag(true), [encodeValidity(validity), getFields(true)], markedNonce), earlierFormatSignature: earlier.signature };
}

/** Returns the IDs and the nonce of a signed payload, in hexadecimal. */
export function parseHeader({ payload }) {
  const [tagSize, ...bytes] = decodeBase64(payload);
  const [clusterId, nonce, patientId] = encodeHex(bytes.slice(tagSize)).match(/.{32}/g);
  return { clusterId, nonce, patientId };
}

const encodeValidity = ({ keyPosition, clusterVersion, expiryMs }) => [encodeInteger(8, keyPosition), encodeInteger(4, clusterVersion), encodeInteger(8, expiryMs)];

/** validity is null below cluster version 4. termsDocument is in base64, and a study of cluster version 1 has none. */
export async function signGrant(identity, validity, { studyId, previousPosition, termsDocument, scope, expiryMs, deviceKeys }) {
  const earlierTag = termsDocument ? 'fedfence/grant/2' : 'fedfence/grant/1';
  const termsHash = termsDocument && await computeHash(decodeBase64(termsDocument));
  return signBothFormats(identity, validity, (hasValidity) => (hasValidity ? 'fedfence/grant/3' : earlierTag), (hasValidity) => [
    encodeInteger(4, studyId), encodeInteger(8, previousPosition), termsHash || Array(hasValidity ? HASH_SIZE : 0).fill(0),
    encodeText(scope.purpose), scope.fields.length, scope.fields.map(encodeText), encodeInteger(8, scope.compensation), encodeText(scope.currency),
    encodeInteger(8, expiryMs), deviceKeys.length, deviceKeys.map((key) => encodeVariable(decodeHex(key))),
  ]);
}

export const signRevocation = (identity, studyId, nonce) => signPayload(identity, 'fedfence/revocation/1', encodeInteger(4, studyId), nonce);
export const signNamedRevocation = (identity, studyName, nonce) => signPayload(identity, 'fedfence/revocation/2', encodeText(studyName), nonce);
export const signDeviceLink = (identity, validity, key) => signPayload(identity, 'fedfence/device-link/1', [encodeValidity(validity), encodeVariable(decodeHex(key))]);
export const signDeviceRemoval = (identity, key) => signPayload(identity, 'fedfence/device-removal/1', encodeVariable(decodeHex(key)));
export const signAuditRequest = (identity, timeMs) => signPayload(identity, 'fedfence/audit-request/1', encodeInteger(8, timeMs));

/** The nonce comes from the random key, so all tabs with the same validity sign the same write. */
export function signKeyAuthorization(identity, validity, publicKey) {
  const getTag = (hasValidity) => `fedfence/key-authorization/${hasValidity ? 2 : 1}`;
  return signBothFormats(identity, validity, getTag, () => encodeVariable(publicKey), publicKey.slice(-NONCE_SIZE));
}
