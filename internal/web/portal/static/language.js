// Translation, and formats that depend on the language.

import english from './messages-en.js';
import vietnamese from './messages-vi.js';
import { getState } from './store.js';

const MESSAGES = { en: english, vi: vietnamese };
const DEFAULT_CURRENCY_SCALE = 2;
const ACRONYM_PATTERN = /\b(bmi|bp|ct|dna|ecg|eeg|gps|hdl|hiv|hrv|id|ldl|mri|ppg|rr)\b/g;

let language = [readStoredLanguage(), ...navigator.languages.map((tag) => tag.split('-')[0])].find((code) => code in MESSAGES) ?? 'en';

function readStoredLanguage() {
  try {
    return localStorage.getItem('language');
  } catch {
    return null; // The browser blocks storage, which the page reports.
  }
}

export const getLanguage = () => language;
export const getOtherLanguage = () => (language === 'en' ? 'vi' : 'en');

export function switchLanguage() {
  language = getOtherLanguage();
  localStorage.setItem('language', language);
}

/** Returns a message as a list of strings and nodes, with each {name} replaced by parameters[name]. */
export function translateKey(key, parameters = {}) {
  return MESSAGES[language][key].split(/\{(\w+)\}/).map((part, index) => (index % 2 ? parameters[part] : part));
}

/** Returns the message of prefix + value, or of prefix + 'OTHER' for a value that this page does not know. */
export function translateValue(prefix, value, parameters) {
  return translateKey(prefix + value in english ? prefix + value : `${prefix}OTHER`, parameters);
}

export const formatDate = (timeMs) => new Date(timeMs).toLocaleDateString(language, { dateStyle: 'long' });
export const formatTime = (timeMs) => new Date(timeMs).toLocaleString(language, { dateStyle: 'medium', timeStyle: 'short' });
export const formatCount = (count) => count.toLocaleString(language);

export function formatMoney(minorUnits, currency) {
  const scale = getState().config?.currencyScales[currency] ?? DEFAULT_CURRENCY_SCALE;
  const format = new Intl.NumberFormat(language, { style: 'currency', currency, currencyDisplay: 'code', minimumFractionDigits: scale, maximumFractionDigits: scale });
  return format.format(`${minorUnits}E-${scale}`);
}

/** Turns an identifier such as resting_ecg into "Resting ECG". */
export function formatIdentifier(identifier) {
  const text = identifier.replaceAll('_', ' ').replace(ACRONYM_PATTERN, (acronym) => acronym.toUpperCase());
  return text[0].toUpperCase() + text.slice(1);
}

/** Splits hexadecimal digits into groups that a person can compare or type. */
export const formatDigits = (digits, groupWidth) => digits.match(new RegExp(`.{1,${groupWidth}}`, 'g')).join(' ');
