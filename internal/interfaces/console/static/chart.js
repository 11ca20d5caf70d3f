// Record counts and metric values over time.
import { createButton, createElement as h } from "./dom.js";
import { appendUnit, formatCount, formatDuration, formatNumber, formatPreciseTime, formatQuantity, formatTime } from "./format.js";

const maxBucketCount = 90;
const unboundedRangeMilliseconds = 30 * 86_400_000;
const stepSeconds = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21_600, 43_200, 86_400];

// Returns the buckets for selection, in milliseconds. The cluster aligns them to the Unix epoch.
// outermostStart is the start of the range from which the user has zoomed into selection, if they have.
export function planBuckets(selection, outermostStart = Infinity) {
  const end = selection.end ? Date.parse(selection.end) : Date.now();
  const start = selection.start ? Date.parse(selection.start) : end - unboundedRangeMilliseconds;
  const minSeconds = (end - start) / 1000 / maxBucketCount;
  const step = 1000 * (stepSeconds.find((seconds) => seconds >= minSeconds) ?? Math.ceil(minSeconds / 86_400) * 86_400);
  const first = Math.floor(start / step) * step;
  return { start, outermostStart: Math.min(start, outermostStart), first, step, count: Math.max(1, Math.ceil((end - first) / step)) };
}

// Returns the groups of a response of /count for each bucket, and those outside all buckets.
function assignGroups({ first, step, count }, groups) {
  const groupsByIndex = Map.groupBy(groups, (group) => {
    const index = (Date.parse(group.time) - first) / step;
    return index >= 0 && index < count ? index : -1;
  });
  return [Array.from({ length: count }, (_, index) => groupsByIndex.get(index) ?? []), groupsByIndex.get(-1) ?? []];
}

// bars has, for each bucket, false or its content and its description. selectRange receives the bounds of a selected bar.
function renderBars({ first, step, count }, bars, caption, scale, selectRange) {
  const elements = bars.map((bar, index) => {
    if (!bar) return h("span");
    const start = first + index * step;
    const label = `${formatTime(start)}: ${bar.description}`;
    return createButton("button", bar.content, () => selectRange(start, start + step), { title: label, "aria-label": label, tabindex: -1 });
  });
  // The bars are one tab stop, within which the arrow keys move.
  const buttons = elements.filter((element) => element.tagName === "BUTTON");
  if (buttons.length > 0) buttons.at(-1).tabIndex = 0;
  const onkeydown = (event) => buttons[buttons.indexOf(event.target) + { ArrowLeft: -1, ArrowRight: 1 }[event.key]]?.focus();
  const formatTick = (fraction) => formatPreciseTime(first + Math.round(fraction * count) * step).slice(...(step >= 600_000 ? [0, 16] : [11, 19]));
  return h("figure.chart",
    h("figcaption.muted", `Each bar is ${formatDuration(step)}`, caption, " Select a bar to zoom in."),
    h("div.scale", scale.map((label) => h("span", label))),
    h("div.bars", { role: "toolbar", "aria-label": "Bars over time", onkeydown }, elements),
    h("div.axis", [0, 0.25, 0.5, 0.75, 1].map((fraction) => h("span", formatTick(fraction)))));
}

// errorGroups counts the errors among the records of groups.
export function renderHistogram(buckets, groups, errorGroups, selectRange) {
  const sumCounts = (members) => members.reduce((sum, group) => sum + group.count, 0);
  const [groupsByBucket, outside] = assignGroups(buckets, groups);
  const [errorGroupsByBucket] = assignGroups(buckets, errorGroups);
  const counts = groupsByBucket.map((members, index) => [sumCounts(members), sumCounts(errorGroupsByBucket[index])]);
  const maxTotal = Math.max(...counts.map(([total]) => total));
  const bars = counts.map(([total, errorCount]) => total > 0 && {
    content: h("span.bar", { style: { height: `${100 * total / maxTotal}%` } }, h("span", { style: { height: `${100 * errorCount / total}%` } })),
    description: `${formatQuantity(total, "record")}, ${formatQuantity(errorCount, "error")}`,
  });
  const caption = [".", counts.some(([, errorCount]) => errorCount > 0) && " Errors are red.", outside.length > 0 && ` Outside this chart: ${formatCount(sumCounts(outside))}.`];
  return renderBars(buckets, bars, caption, [maxTotal, 0].map(formatCount), selectRange);
}

// Returns the labels of a scale that covers zero and values, and a function that creates a span between two values on it.
function planScale(values, unit) {
  const [bottom, top] = [Math.min(0, ...values), Math.max(0, ...values)];
  const formatPercent = (distance) => `${100 * distance / (top - bottom || 1)}%`;
  const createSpan = (selector, from, to) => h(selector, { style: { bottom: formatPercent(from - bottom), height: formatPercent(to - from) } });
  return [[formatAmount(top, unit), formatNumber(bottom)], createSpan];
}

const formatAmount = (value, unit) => appendUnit(formatNumber(value), unit);

// totals maps the time of a bucket to its value in unit. meaning says what a bar shows.
export function renderTotalChart(buckets, totals, meaning, unit, selectRange) {
  const groups = [...totals].map(([time, total]) => ({ time, total })).filter(({ total }) => Number.isFinite(total));
  const [scale, createSpan] = planScale(groups.map(({ total }) => total), unit);
  const bars = assignGroups(buckets, groups)[0].map(([group]) => group && {
    content: createSpan("span.mean", Math.min(group.total, 0), Math.max(group.total, 0)), description: formatAmount(group.total, unit),
  });
  return renderBars(buckets, bars, ` and shows ${meaning}.`, scale, selectRange);
}

// The statistics of groups have a sum and a count, and may have min and max. meaning says what a bar shows.
export function renderValueChart(buckets, groups, meaning, unit, selectRange) {
  const ranges = assignGroups(buckets, groups)[0].map(([group]) => {
    const { sum, count, min, max } = group?.statistics ?? {};
    const mean = (sum ?? NaN) / count;
    return Number.isFinite(mean) && { mean, min: Number(min ?? mean), max: Number(max ?? mean) };
  });
  const [scale, createSpan] = planScale(ranges.filter(Boolean).flatMap(({ min, max }) => [min, max]), unit);
  const bars = ranges.map((range) => range && {
    content: [createSpan("span.range", range.min, range.max), createSpan("span.mean", range.mean, range.mean)],
    description: `mean ${formatAmount(range.mean, unit)}${range.min < range.max ? `, from ${formatNumber(range.min)} to ${formatNumber(range.max)}` : ""}`,
  });
  return renderBars(buckets, bars, ` and shows ${meaning}.`, scale, selectRange);
}
