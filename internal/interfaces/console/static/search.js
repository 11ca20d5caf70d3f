// Search. The filters can name a person, so they stay in memory; the records do not outlive the page.
import { createBadge, createButton, createCard, createElement as h, createEmptyState, createForm, createHeading, createNotice } from "./dom.js";
import { formatDuration, formatPreciseTime, formatQuantity, formatValue } from "./format.js";
import { planBuckets, renderHistogram } from "./histogram.js";
import { createRecordRow, getServiceName } from "./record.js";
import { convertFormState, createFormState, createSelectionFields } from "./selection.js";

const pageSize = 50;
let formState = createFormState();

export function clearSearch() {
  formState = createFormState();
}

const isError = ({ status, severity }) => status === "error" || /^(ERROR|FATAL)/.test(severity);

// levelKey is the field that tells errors from other records.
const layouts = {
  traces: {
    noun: "span", levelKey: "status", headers: ["Name", "Status", "Duration"],
    listCells: (span) => [span.name, span.status === "unset" ? "" : createBadge(isError(span) ? "bad" : "good", span.status), formatDuration(span.duration_ms)],
  },
  logs: {
    noun: "log record", levelKey: "severity", headers: ["Severity", "Body"],
    listCells: (log) => [createBadge(isError(log) ? "bad" : log.severity.startsWith("WARN") ? "warning" : "neutral", log.severity), formatValue(log.body)],
  },
  metrics: {
    noun: "data point", headers: ["Name", "Type", "Value"],
    listCells: (point) => [point.name, point.type, "count" in point ? `count ${point.count}` : formatValue(point.value)],
  },
};

function renderPartialNotice(answer) {
  const [kind, missing] = answer.missing_shards ? ["shards", answer.missing_shards] : ["partitions", answer.missing_partitions];
  return answer.partial && createNotice("warning", "This answer is incomplete.", h("p", `These ${kind} could not be read: ${missing.join(", ")}.`));
}

function renderCounts(page, selection, selectRange) {
  const [container, errors] = [h("div.rows", h("p.muted", "Counting…")), h("div", { role: "alert" })];
  const [{ noun, levelKey }, buckets] = [layouts[selection.signal], planBuckets(selection)];
  page.runAction(async () => {
    const answer = await page.requestJSON("POST", "/count", { ...selection, step: `${buckets.step}ms`, group_by: levelKey && [levelKey] }).finally(() => container.replaceChildren());
    container.append(h("div.rows", h("h2", { role: "status" }, formatQuantity(answer.count, noun)), renderPartialNotice(answer),
      answer.count > 0 && renderHistogram(buckets, answer.groups, isError, selectRange)));
  }, errors);
  return [errors, container];
}

function renderRecords(page, selection) {
  const layout = layouts[selection.signal];
  const [list, footer, errors] = [h(`div.records.${selection.signal}`), h("div"), h("div", { role: "alert" })];
  const createCells = (cells) => cells.map((cell) => h("span", cell));

  async function appendPage(cursor) {
    const answer = await page.requestJSON("POST", "/query", { ...selection, limit: pageSize, cursor });
    if (!cursor && answer.records.length > 0) list.append(h("div.record-headers", createCells(["Time (UTC)", "Service", ...layout.headers])));
    const rows = answer.records.map((record) => createRecordRow(record, createCells([h("time", formatPreciseTime(record.time)), getServiceName(record), ...layout.listCells(record)])));
    list.append(renderPartialNotice(answer) || "", ...rows);
    if (cursor) rows[0]?.firstChild.focus();
    const moreButton = createButton("button", "Show more", async () => {
      moreButton.disabled = true;
      await page.runAction(() => appendPage(answer.next_cursor), errors);
      moreButton.disabled = false;
    });
    footer.replaceChildren(answer.next_cursor ? moreButton : list.children.length === 0 ? createEmptyState("No record matches. Try a longer time range or fewer filters.") : "");
  }
  page.runAction(() => appendPage(), errors);
  return [h("div.table", list), errors, footer];
}

export function renderSearch(page) {
  const [form, results] = [h("div"), h("div")];

  function showResults() {
    const selection = { ...convertFormState(formState), allow_partial: true };
    results.replaceChildren(createCard(null, renderCounts(page, selection, selectRange), renderRecords(page, selection)));
  }

  function showForm() {
    const [fields, readState] = createSelectionFields(formState, h("button.primary", "Search"));
    form.replaceChildren(createCard(null, createForm(() => { formState = readState(); showResults(); }, fields)));
  }

  function selectRange(startTime, endTime) {
    const [start, end] = [startTime, endTime].map((time) => new Date(time).toISOString().slice(0, 19));
    formState = { ...formState, range: "custom", start, end };
    showForm();
    showResults();
    form.querySelector("#range").focus();
  }

  showForm();
  showResults();
  return [createHeading("Search", "Erased records never appear. Filters stay in this tab and are not part of its address."), form, results];
}
