// Text encodings of bytes.

export const encodeBase64 = (bytes) => btoa(String.fromCharCode(...bytes));
export const decodeBase64 = (text) => Array.from(atob(text), (character) => character.charCodeAt(0));
export const encodeHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, '0')).join('');
export const decodeHex = (text) => text.match(/../g).map((digits) => parseInt(digits, 16));
