// The waterfall of one trace.
import { renderPartialNotice } from "./coverage.js";
import { createButton, createCard, createElement as h, createEmptyState, createHeading, createNotice, createTiles, replaceContent } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";
import { createRecordRow, getServiceName } from "./record.js";
import { bindReturnToSearch, searchLogs } from "./search_history.js";

const maxSpanCount = 5000;
const maxIndentDepth = 12;
const colorCount = 6;

// Returns the milliseconds from base to time, both RFC 3339 in UTC. Date alone drops the microseconds.
function subtractTimes(time, base) {
  const split = (text) => [Date.parse(`${text.slice(0, 19)}Z`), 1000 * Number(`0${text.slice(19, -1)}`)];
  const [[whole, fraction], [baseWhole, baseFraction]] = [split(time), split(base)];
  return whole - baseWhole + (fraction - baseFraction);
}

// Returns {span, depth} for each of spans, depth first. A span whose parent is missing
// is a root, and so is the first span of a cycle.
function orderSpans(spans) {
  const spanIDs = new Set(spans.map((span) => span.span_id).filter(Boolean));
  const childrenByParent = Map.groupBy(spans, (span) => (spanIDs.has(span.parent_span_id) ? span.parent_span_id : null));
  const [ordered, visited] = [[], new Set()];
  for (const root of [...childrenByParent.get(null) ?? [], ...spans]) {
    for (const stack = [{ span: root, depth: 0 }]; stack.length > 0; ) {
      const { span, depth } = stack.pop();
      if (visited.has(span)) continue;
      visited.add(span);
      ordered.push({ span, depth });
      stack.push(...(childrenByParent.get(span.span_id) ?? []).map((child) => ({ span: child, depth: depth + 1 })).reverse());
      childrenByParent.delete(span.span_id);
    }
  }
  return ordered;
}

// spans is sorted by time.
function renderWaterfall(spans) {
  const getOffset = (span) => subtractTimes(span.time, spans[0].time);
  const duration = Math.max(...spans.map((span) => getOffset(span) + span.duration_ms));
  const toPercent = (milliseconds) => `${100 * milliseconds / (duration || 1)}%`;
  const services = [...new Set(spans.map(getServiceName))];
  const errorCount = spans.filter((span) => span.status === "error").length;
  const rows = orderSpans(spans).map(({ span, depth }) => {
    const color = `var(--series-${services.indexOf(getServiceName(span)) % colorCount})`;
    return createRecordRow(span,
      h("span", { style: { paddingLeft: `${Math.min(depth, maxIndentDepth) * 14}px` } },
        h("span.swatch", { style: { background: color } }), h("strong", getServiceName(span)), " ", span.name),
      h("span.track", h("span", { style: { left: toPercent(getOffset(span)), width: toPercent(span.duration_ms), background: span.status === "error" ? "var(--bad)" : color } })),
      h("span", span.status === "error" && h("strong.bad", "error "), formatDuration(span.duration_ms)));
  });
  return [
    createTiles([
      ["Duration", formatDuration(duration), formatTime(spans[0].time)], ["Spans", formatCount(spans.length), "Erased spans are absent"],
      ["Services", formatCount(services.length), `First: ${services[0]}`], ["Errors", formatCount(errorCount), "Spans with the status error", errorCount > 0 ? "bad" : "neutral"],
    ]),
    createCard(null, h("div.table", h("div.records.waterfall",
      h("div.record-headers", h("span", "Service and name"), h("span.axis", [0, 0.25, 0.5, 0.75, 1].map((fraction) => h("span", formatDuration(fraction * duration)))), h("span", "Duration")), rows))),
  ];
}

export function renderTrace(page, routeID) {
  const traceID = routeID.toLowerCase();
  const content = h("div.page");
  page.pollUntilDone(2000, async () => {
    const answer = await page.requestJSON("POST", "/query", { signal: "traces", filters: [{ key: "trace_id", op: "eq", value: traceID }], limit: maxSpanCount, allow_partial: true });
    replaceContent(content,
      renderPartialNotice(answer),
      answer.next_cursor && createNotice("warning", `Only the newest ${formatCount(answer.records.length)} spans are shown.`),
      answer.records.length > 0 ? renderWaterfall(answer.records.reverse()) : createCard(null, createEmptyState(`No ${answer.partial ? "readable " : ""}span has this trace ID.`)));
    return true;
  });
  const actions = [createButton("button", "Logs of this trace", () => searchLogs({ trace_id: traceID })), createButton("button", "Back to the search", bindReturnToSearch())];
  return [createHeading("Trace", h("span.code", traceID), actions), page.errors, content];
}
