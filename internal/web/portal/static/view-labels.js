// The names of studies and devices, and the banners, which several views show.

import { translateKey } from './language.js';
import { ALL_STUDIES } from './payload.js';
import { createElement, createUserText } from './shared/dom.js';
import { getStudyTitle } from './view-terms.js';

/** storedTitle is shown for a study that state lacks. */
export function formatStudy(state, studyId, storedTitle = String(studyId)) {
  if (studyId === ALL_STUDIES) return createElement('span', {}, translateKey('allStudies'));
  const study = state.studies.find(({ id }) => id === studyId);
  return createElement('q', {}, createUserText(study ? getStudyTitle(study, state.studies) : storedTitle));
}

export const getKeyPrefix = (key) => key.slice(0, 10);

/** A device that was linked in another browser has no name here. */
export function getDeviceName({ devices }, key) {
  return devices.find((device) => device.key === key)?.name || translateKey('defaultDeviceName', { number: getKeyPrefix(key) }).join('');
}

export const formatDeviceNames = (state, keys) => createUserText(keys.map((key) => getDeviceName(state, key)).join(', '));

export function createBanner(className, headingKey, paragraphs, button) {
  return createElement('div', { class: `banner ${className}` },
    button,
    headingKey && createElement('strong', {}, translateKey(headingKey)),
    paragraphs.filter(Boolean).map((paragraph) => createElement('p', {}, paragraph)));
}

export const createBenchmarkBanner = (state) => state.isBenchmarkCluster && createBanner('error', 'benchmarkHeading', [translateKey('benchmarkNotice')]);
