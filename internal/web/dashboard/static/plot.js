// Line plots: one metric by version, and survival curves.

import { createElement, createUserText } from './shared/dom.js';

const WIDTH = 480;
const HEIGHT = 250;
const MARGIN = { left: 56, right: 14, top: 12, bottom: 42 };
const MAX_TICK_INTERVAL_COUNT = 5;

export const formatMetric = (value) => String(Number(value.toPrecision(4)));

/** Returns round values that enclose the range, at least minStep apart. */
function listTicks(low, high, minStep = 0) {
  const rawStep = Math.max((high - low || Math.abs(high) || 1) / MAX_TICK_INTERVAL_COUNT, minStep);
  const magnitude = 10 ** Math.floor(Math.log10(rawStep));
  const step = [1, 2, 5, 10].find((factor) => factor * magnitude >= rawStep) * magnitude;
  const firstIndex = Math.floor(low / step);
  const intervalCount = Math.max(1, Math.ceil(high / step) - firstIndex);
  return Array.from({ length: intervalCount + 1 }, (_, index) => Number(((firstIndex + index) * step).toPrecision(12)));
}

const createScale = (ticks, start, end) => (value) => start + ((end - start) * (value - ticks[0])) / (ticks.at(-1) - ticks[0]);

/** drawMarks takes the functions that map x and y to coordinates. */
function createChart({ label, xName, xTicks, yTicks }, drawMarks) {
  const scaleX = createScale(xTicks, MARGIN.left, WIDTH - MARGIN.right);
  const scaleY = createScale(yTicks, HEIGHT - MARGIN.bottom, MARGIN.top);
  return createElement('svg', { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': label },
    yTicks.map((tick) => [
      createElement('line', { x1: MARGIN.left, x2: WIDTH - MARGIN.right, y1: scaleY(tick), y2: scaleY(tick) }),
      createElement('text', { x: MARGIN.left - 8, y: scaleY(tick) + 4, 'text-anchor': 'end' }, tick),
    ]),
    xTicks.map((tick) => createElement('text', { x: scaleX(tick), y: HEIGHT - MARGIN.bottom + 18, 'text-anchor': 'middle' }, tick)),
    createElement('text', { x: (MARGIN.left + WIDTH - MARGIN.right) / 2, y: HEIGHT - 4, 'text-anchor': 'middle' }, xName),
    drawMarks(scaleX, scaleY));
}

/** points is a nonempty list of { version, value } in version order. */
export function createPlot(name, points) {
  const values = points.map(({ value }) => value);
  const describePoint = ({ version, value }) => `${formatMetric(value)} at version ${version}`;
  return createChart({
    label: `${name} from ${describePoint(points[0])} to ${describePoint(points.at(-1))}`, xName: 'Version',
    xTicks: listTicks(0, points.at(-1).version, 1), yTicks: listTicks(Math.min(...values), Math.max(...values)),
  }, (scaleX, scaleY) => [
    createElement('polyline', { points: points.map(({ version, value }) => `${scaleX(version)},${scaleY(value)}`).join(' ') }),
    points.map((point) => createElement('circle', { cx: scaleX(point.version), cy: scaleY(point.value), r: points.length > 40 ? 1.5 : 3.5 },
      createElement('title', {}, describePoint(point)))),
  ]);
}

/** Returns one step plot with its confidence band for each curve that has estimates. All have the same axes. */
export function createSurvivalPlots(curves) {
  const listKnownPoints = ({ points }) => points.filter(({ survival }) => survival);
  const allPoints = curves.flatMap(listKnownPoints);
  return curves.filter((curve) => listKnownPoints(curve).length > 0).map((curve) => {
    const points = listKnownPoints(curve);
    const label = `Survival from 1 to ${formatMetric(points.at(-1).survival.value)} at time ${points.at(-1).time}`;
    const xTicks = listTicks(0, curve.points.at(-1).time);
    const yTicks = listTicks(allPoints.reduce((lowest, { survival }) => Math.min(lowest, survival.lower), 0.99), 1);
    return createElement('div', {}, curve.group && createElement('h3', {}, createUserText(curve.group)),
      createChart({ label, xName: 'Time', xTicks, yTicks }, (scaleX, scaleY) => ['lower', 'upper', 'value'].map((key) => {
        const steps = points.map(({ time, survival }, index) =>
          `${scaleX(time)},${scaleY(points[index - 1]?.survival[key] ?? 1)} ${scaleX(time)},${scaleY(survival[key])}`);
        return createElement('polyline', { class: key, points: [`${scaleX(0)},${scaleY(1)}`, ...steps].join(' ') });
      })));
  });
}
