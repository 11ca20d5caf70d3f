// Record counts over time.
import { createButton, createElement as h } from "./dom.js";
import { formatCount, formatDuration, formatPreciseTime, formatQuantity, formatTime } from "./format.js";

const maxBucketCount = 90;
const unboundedRangeMilliseconds = 30 * 86_400_000;
const stepSeconds = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21_600, 43_200, 86_400];

// Returns the buckets for selection, in milliseconds. The cluster aligns them to the Unix epoch.
export function planBuckets(selection) {
  const end = selection.end ? Date.parse(selection.end) : Date.now();
  const start = selection.start ? Date.parse(selection.start) : end - unboundedRangeMilliseconds;
  const minSeconds = (end - start) / 1000 / maxBucketCount;
  const step = 1000 * (stepSeconds.find((seconds) => seconds >= minSeconds) ?? Math.ceil(minSeconds / 86_400) * 86_400);
  const first = Math.floor(start / step) * step;
  return { first, step, count: Math.max(1, Math.ceil((end - first) / step)) };
}

// groups is the answer of /count. selectRange receives the bounds of a selected bar.
export function renderHistogram({ first, step, count }, groups, isError, selectRange) {
  const buckets = Array.from({ length: count }, () => ({ total: 0, errors: 0 }));
  let outsideCount = 0;
  for (const group of groups) {
    const bucket = buckets[(Date.parse(group.time) - first) / step];
    if (!bucket) {
      outsideCount += group.count;
      continue;
    }
    bucket.total += group.count;
    if (isError(group.keys)) bucket.errors += group.count;
  }
  const maxTotal = Math.max(...buckets.map((bucket) => bucket.total));
  const bars = buckets.map(({ total, errors }, index) => {
    if (total === 0) return h("span");
    const start = first + index * step;
    const label = `${formatTime(start)}: ${formatQuantity(total, "record")}, ${formatQuantity(errors, "error")}`;
    const bar = h("span.bar", { style: { height: `${100 * total / maxTotal}%` } }, h("span", { style: { height: `${100 * errors / total}%` } }));
    return createButton("button", bar, () => selectRange(start, start + step), { title: label, "aria-label": label, tabindex: -1 });
  });
  // The bars are one tab stop, within which the arrow keys move.
  const buttons = bars.filter((bar) => bar.tagName === "BUTTON");
  if (buttons.length > 0) buttons.at(-1).tabIndex = 0;
  const onkeydown = (event) => buttons[buttons.indexOf(event.target) + { ArrowLeft: -1, ArrowRight: 1 }[event.key]]?.focus();
  const formatTick = (fraction) => formatPreciseTime(first + Math.round(fraction * count) * step).slice(...(step >= 600_000 ? [0, 16] : [11, 19]));
  return h("figure.histogram",
    h("figcaption.muted", `Each bar is ${formatDuration(step)}; the tallest has ${formatCount(maxTotal)}. Select a bar to zoom in.`,
      buckets.some((bucket) => bucket.errors > 0) && " Errors are red.",
      outsideCount > 0 && ` Outside this chart: ${formatQuantity(outsideCount, "record")}.`),
    h("div.bars", { role: "toolbar", "aria-label": "Records over time", onkeydown }, bars),
    h("div.axis", [0, 0.25, 0.5, 0.75, 1].map((fraction) => h("span", formatTick(fraction)))));
}
