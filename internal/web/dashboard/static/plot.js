// A line plot of one metric by version.

import { createElement } from './shared/dom.js';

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

/** points is a nonempty list of { version, value } in version order. */
export function createPlot(name, points) {
  const values = points.map(({ value }) => value);
  const xTicks = listTicks(0, points.at(-1).version, 1);
  const yTicks = listTicks(Math.min(...values), Math.max(...values));
  const scaleX = createScale(xTicks, MARGIN.left, WIDTH - MARGIN.right);
  const scaleY = createScale(yTicks, HEIGHT - MARGIN.bottom, MARGIN.top);
  const describePoint = ({ version, value }) => `${formatMetric(value)} at version ${version}`;
  return createElement('svg', { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': `${name} from ${describePoint(points[0])} to ${describePoint(points.at(-1))}` },
    yTicks.map((tick) => [
      createElement('line', { x1: MARGIN.left, x2: WIDTH - MARGIN.right, y1: scaleY(tick), y2: scaleY(tick) }),
      createElement('text', { x: MARGIN.left - 8, y: scaleY(tick) + 4, 'text-anchor': 'end' }, tick),
    ]),
    xTicks.map((tick) => createElement('text', { x: scaleX(tick), y: HEIGHT - MARGIN.bottom + 18, 'text-anchor': 'middle' }, tick)),
    createElement('text', { x: (MARGIN.left + WIDTH - MARGIN.right) / 2, y: HEIGHT - 4, 'text-anchor': 'middle' }, 'Version'),
    createElement('polyline', { points: points.map(({ version, value }) => `${scaleX(version)},${scaleY(value)}`).join(' ') }),
    points.map((point) => createElement('circle', { cx: scaleX(point.version), cy: scaleY(point.value), r: points.length > 40 ? 1.5 : 3.5 },
      createElement('title', {}, describePoint(point)))));
}
