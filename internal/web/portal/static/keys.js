// Web Crypto keys. In a P-256 key pair, publicKey is in the protocol's form, and no script can export privateKey.

import { decodeBase64, encodeBase64 } from './shared/bytes.js';

const ALGORITHM = { name: 'ECDSA', namedCurve: 'P-256' };
const ALGORITHM_BYTE = 2;
const UNCOMPRESSED_POINT_BYTE = 4;
const SCALAR_SIZE = 32;

export async function generateKey() {
  const { privateKey, publicKey } = await crypto.subtle.generateKey(ALGORITHM, false, ['sign']);
  return { privateKey, publicKey: [ALGORITHM_BYTE, ...new Uint8Array(await crypto.subtle.exportKey('raw', publicKey))] };
}

/** Returns the scalar of a new key, followed by both coordinates of its public point. */
export async function generateKeyBytes() {
  const { privateKey } = await crypto.subtle.generateKey(ALGORITHM, true, ['sign']);
  const { d, x, y } = await crypto.subtle.exportKey('jwk', privateKey);
  return [d, x, y].flatMap((text) => [...decodeBase64(text.replaceAll('-', '+').replaceAll('_', '/'))]);
}

/** Returns the key pair of a result of generateKeyBytes. */
export async function importKey(bytes) {
  const [d, x, y] = [0, 1, 2].map((index) => bytes.slice(index * SCALAR_SIZE, (index + 1) * SCALAR_SIZE))
    .map((part) => encodeBase64(part).replaceAll('+', '-').replaceAll('/', '_').replace('=', ''));
  const privateKey = await crypto.subtle.importKey('jwk', { kty: 'EC', crv: 'P-256', x, y, d }, ALGORITHM, false, ['sign']);
  return { privateKey, publicKey: [ALGORITHM_BYTE, UNCOMPRESSED_POINT_BYTE, ...bytes.slice(SCALAR_SIZE)] };
}

/** Encrypts text with a new key that no script can export, so that the browser stores it as safely as a private key. */
export async function encryptText(text) {
  const key = await crypto.subtle.generateKey({ name: 'AES-GCM', length: 256 }, false, ['encrypt', 'decrypt']);
  const algorithm = { name: 'AES-GCM', iv: crypto.getRandomValues(new Uint8Array(12)) };
  return { key, algorithm, ciphertext: await crypto.subtle.encrypt(algorithm, key, new TextEncoder().encode(text)) };
}

export const decryptText = async ({ key, algorithm, ciphertext }) => new TextDecoder().decode(await crypto.subtle.decrypt(algorithm, key, ciphertext));
