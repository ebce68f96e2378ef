// The texts that a patient copies: enrollment codes, device keys, pairing codes and recovery codes.

import { generateKeyBytes, importKey } from './keys.js';
import { computeHash, encodeInteger } from './payload.js';
import { decodeHex, encodeHex } from './shared/bytes.js';

const CROCKFORD_DIGITS = '0123456789ABCDEFGHJKMNPQRSTVWXYZ';
const CHECKSUM_DIGIT_COUNT = 6;
const ENROLLMENT_CODE_SIZE = 30;
const RECOVERY_CODE_LENGTH = 192;

/** Appends the checksum to bytes in hexadecimal. */
const appendChecksum = async (digits) => digits + encodeHex(await computeHash(decodeHex(digits))).slice(0, CHECKSUM_DIGIT_COUNT);

/** Converts Crockford's Base32 to hexadecimal. It ignores case, and characters that are not digits. */
function decodeBase32(text) {
  const characters = [...text.toUpperCase().replaceAll('O', '0').replace(/[IL]/g, '1')];
  const digits = characters.map((character) => CROCKFORD_DIGITS.indexOf(character)).filter((digit) => digit >= 0);
  return digits.reduce((value, digit) => 32n * value + BigInt(digit), 0n).toString(16).padStart(Math.ceil(digits.length * 5 / 4), '0');
}

/** Returns the patient ID of an enrollment code: bytes 5 to 20 of those that follow the colon. */
export const getInvitedPatientId = (code) => decodeBase32(code.split(':').at(-1)).slice(10, 42);

/** Reports whether text has the form of an enrollment code. Any other text may be a secret, and must not be sent. */
export const isEnrollmentCode = (text) => /^[^:]{1,64}:[^:]+$/.test(text) && decodeBase32(text.split(':')[1]).length === 2 * ENROLLMENT_CODE_SIZE;

/** Returns { key, hasChecksum, isMistyped } with the key in hexadecimal, or null if text is not an Ed25519 or P-256 key. */
export async function parseDeviceKey(text) {
  const digits = text.replace(/[\s-]/g, '').toLowerCase();
  const [, key, checksum] = digits.match(/^(01[0-9a-f]{64}|0204[0-9a-f]{128})([0-9a-f]{6})?$/) ?? [];
  return key ? { key, hasChecksum: Boolean(checksum), isMistyped: Boolean(checksum) && digits !== await appendChecksum(key) } : null;
}

/** A device that shows its key without a checksum reads only format 1, which has none either. */
export async function computePairingCode(identity, hasChecksum) {
  const body = identity.patientId + encodeHex((await computeHash(identity.publicKey)).slice(0, 16));
  return hasChecksum ? appendChecksum(`02${body}`) : `01${body}`;
}

export async function generateRecoveryCode({ patientId, keyGeneration }) {
  const body = `01${patientId}${encodeHex([...encodeInteger(4, keyGeneration), ...await generateKeyBytes()])}`;
  const digits = BigInt(`0x${await appendChecksum(body)}`).toString(32).padStart(RECOVERY_CODE_LENGTH, '0');
  return digits.replace(/./g, (digit) => CROCKFORD_DIGITS[parseInt(digit, 32)]).match(/.{4}/g).join('-');
}

/** Returns { patientId, keyGeneration, privateKey, signerKey }, or null if text is not a recovery code with a valid checksum. */
export async function parseRecoveryCode(text) {
  // In the saved file, an explanation follows the code.
  const digits = decodeBase32(text.replace(/[^0-9a-z]/gi, '').slice(0, RECOVERY_CODE_LENGTH));
  const [, body, patientId, generation, keyDigits] = digits.match(/^(01(.{32})(.{8})(.{192})).{6}$/) ?? [];
  if (!body || digits !== await appendChecksum(body)) return null;
  const key = await importKey(decodeHex(keyDigits)).catch(() => null);
  return key && { patientId, keyGeneration: parseInt(generation, 16), privateKey: key.privateKey, signerKey: key.publicKey };
}
