// Search: its form, and the chart, the groups and the records of the result.
import { renderBreakdown } from "./breakdown.js";
import { planBuckets, renderHistogram } from "./chart.js";
import { renderPartialNotice } from "./coverage.js";
import { createBadge, createButton, createCard, createElement as h, createEmptyState, createField, createForm, createHeading, createInput, createSelect, replaceContent } from "./dom.js";
import { appendUnit, formatDuration, formatPreciseTime, formatQuantity, formatValue } from "./format.js";
import { renderMetricCharts } from "./metric_chart.js";
import { createRecordRow, errorTextPattern, getServiceName, getSeverity, isError } from "./record.js";
import { getCurrentSearch, startSearch } from "./search_history.js";
import { createSelectionFields } from "./selection.js";
import { attachSuggestions } from "./suggestions.js";

const pageSize = 50;
const maxPageSize = 10_000;
const orders = [["newest", "Newest first"], ["oldest", "Oldest first"], ["slowest", "Slowest first"]];

const textErrorFilters = [{ key: "severity", op: "eq", value: "UNSPECIFIED" }, { key: ".severity_text", op: "regex", value: `(?i)${errorTextPattern}` }];

// levelKey is the field that tells errors from other records. Each of errorSelections is a list of filters for a disjoint part of the errors.
const layouts = {
  traces: {
    noun: "span", levelKey: "status", errorSelections: [[{ key: "status", op: "eq", value: "error" }]], headers: ["Name", "Status", "Duration"],
    listCells: (span) => [span.name, span.status === "unset" ? "" : createBadge(isError(span) ? "bad" : "good", span.status), formatDuration(span.duration_ms)],
  },
  logs: {
    noun: "log record", levelKey: "severity", errorSelections: [[{ key: "severity", op: "ge", value: "ERROR" }], textErrorFilters], headers: ["Severity", "Body"],
    listCells: (log) => [createBadge(isError(log) ? "bad" : /^WARN/i.test(getSeverity(log)) ? "warning" : "neutral", getSeverity(log)), formatValue(log.body)],
  },
  metrics: {
    noun: "data point", errorSelections: [], headers: ["Name", "Type", "Value"],
    listCells: (point) => [point.name, point.type, point.flags % 2 === 1 ? "No recorded value" : "count" in point ? `count ${point.count}` : appendUnit(formatValue(point.value), point.unit)],
  },
};

const selectsOneMetric = ({ signal, filters }) => signal === "metrics" && filters.some(({ key, op }) => key === "name" && op === "eq");

// request, here and below, posts the selection of the search with further members and filters to a path.
async function renderChart(request, { form, selection }) {
  const [{ noun, levelKey }, buckets] = [layouts[form.signal], planBuckets(selection, form.outermostStart)];
  const countByStep = (members, ...filters) => request("/count", { step: `${buckets.step}ms`, ...members }, ...filters);
  const selectRange = (...times) => {
    const [start, end] = times.map((time) => new Date(time).toISOString().slice(0, 19));
    startSearch({ ...form, range: "custom", start, end, outermostStart: buckets.outermostStart });
  };
  const response = await countByStep({ group_by: levelKey && [levelKey] });
  const heading = h("h2", { role: "status" }, response.partial && "At least ", formatQuantity(response.count, noun));
  if (response.count === 0) return heading;
  if (selectsOneMetric(form)) return [heading, await renderMetricCharts(request, buckets, selectRange)];
  const textErrors = response.groups.some(({ keys }) => keys.severity === "UNSPECIFIED") ? (await countByStep({}, ...textErrorFilters)).groups : [];
  const errorGroups = [...response.groups.filter((group) => isError(group.keys)), ...textErrors];
  return [heading, renderHistogram(buckets, response.groups, errorGroups, selectRange), form.signal === "metrics" && h("p", "Select the name of a metric to draw its value.")];
}

async function renderRecords(page, request, search) {
  const layout = layouts[search.form.signal];
  const [list, footer, errors] = [h(`div.records.${search.form.signal}`), h("div"), h("div", { role: "alert" })];
  const createCells = (cells) => cells.map((cell) => h("span", cell));
  let rowCount = 0;

  function createRow(record) {
    const row = createRecordRow(record, createCells([h("time", formatPreciseTime(record.time)), getServiceName(record), ...layout.listCells(record)]));
    const index = rowCount++;
    row.addEventListener("toggle", () => search.openRowIndexes[row.open ? "add" : "delete"](index));
    row.open = search.openRowIndexes.has(index);
    return row;
  }

  async function appendPage(limit, cursor) {
    const response = await request("/query", { order: search.form.order, limit, cursor });
    if (rowCount === 0 && response.records.length > 0) list.append(h("div.record-headers", createCells(["Time (UTC)", "Service", ...layout.headers])));
    const rows = response.records.map(createRow);
    list.append(...rows);
    search.rowCount = rowCount;
    if (cursor) rows[0]?.firstChild.focus();
    const moreButton = createButton("button", "Show more", async () => {
      moreButton.disabled = true;
      await page.runAction(() => appendPage(pageSize, response.next_cursor), errors);
      moreButton.disabled = false;
    });
    const emptyText = response.partial ? "No readable record matches." : "No record matches. Try a longer time range or fewer filters.";
    footer.replaceChildren(response.next_cursor ? moreButton : rowCount === 0 ? createEmptyState(emptyText) : "");
  }

  await appendPage(Math.min(Math.max(search.rowCount, pageSize), maxPageSize));
  return [h("div.table", list), errors, footer];
}

function renderForm(page, form) {
  const groupKey = createInput({ id: "group-key", list: "keys", placeholder: "Key, such as name", value: form.groupKey });
  const order = createSelect(orders, form.order, { id: "order" });
  const percentiles = h("input", { id: "percentiles", type: "checkbox", checked: form.hasPercentiles });
  const percentilesOption = h("label.option", percentiles, "Latency percentiles");
  const [fields, readState] = createSelectionFields(form);
  const submit = () => startSearch({ ...readState(), groupKey: groupKey.value.trim(), order: order.value, hasPercentiles: percentiles.checked });
  const element = createForm(submit, fields,
    h("div.row", createField("Group by", groupKey), createField("Order", order), percentilesOption, h("span.grow"), h("button.primary", { id: "search" }, "Search")));

  function showSpanOptions() {
    percentilesOption.hidden = order.lastChild.disabled = readState().signal !== "traces";
    if (order.selectedOptions[0].disabled) order.value = "newest";
  }
  element.addEventListener("change", showSpanOptions);
  showSpanOptions();
  attachSuggestions(page, element, readState);
  return createCard(null, element);
}

export function renderSearch(page) {
  const search = getCurrentSearch();
  const { form, selection } = search;
  const notice = h("div");

  async function request(path, members, ...addedFilters) {
    const filters = [...selection.filters, ...addedFilters];
    const response = await page.requestJSON("POST", path, { ...selection, filters, allow_partial: true, partial_timeout: form.partialTimeout, ...members });
    if (response.partial) replaceContent(notice, renderPartialNotice(response, !form.partialTimeout && createButton("button", "Wait up to 25 s", () => startSearch({ ...form, partialTimeout: "25s" }))));
    return response;
  }

  const groupKey = form.groupKey || (form.signal === "metrics" && !selectsOneMetric(form) ? "name" : "service.name");
  const sections = [
    () => renderChart(request, search),
    () => renderBreakdown(request, form, groupKey, layouts[form.signal].errorSelections),
    () => renderRecords(page, request, search),
  ].map((render) => {
    const [content, errors] = [h("div.rows", h("p.muted", "Searching…")), h("div", { role: "alert" })];
    const done = page.runAction(async () => replaceContent(content, await render().finally(() => content.replaceChildren())), errors);
    return { element: [errors, content], done };
  });
  const results = createCard(null, sections.map((section) => section.element));
  Promise.all(sections.map((section) => section.done)).then(() => {
    if (search.scrollY > 0 && results.isConnected) scrollTo(0, search.scrollY);
  });
  return [createHeading("Search", "Erased records never appear. Filters stay in this tab and are not part of its address."), renderForm(page, form), notice, results];
}
