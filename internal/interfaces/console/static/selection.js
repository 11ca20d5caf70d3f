// The fields that select records, shared by search and exports.
import { createButton, createElement as h, createField, createInput, createSelect } from "./dom.js";

export const signals = [["traces", "Spans"], ["logs", "Logs"], ["metrics", "Metrics"]];

// The value of a relative range is its length in minutes.
const ranges = [["15", "Last 15 minutes"], ["60", "Last hour"], ["360", "Last 6 hours"], ["1440", "Last 24 hours"], ["10080", "Last 7 days"], ["any", "Any time"], ["custom", "Custom"]];
const operators = [["eq", "is"], ["ne", "is not"], ["contains", "contains"], ["not_contains", "does not contain"], ["gt", ">"], ["ge", "≥"], ["lt", "<"], ["le", "≤"],
  ["regex", "matches regex"], ["not_regex", "does not match regex"], ["exists", "exists"], ["not_exists", "does not exist"]];
const suggestedKeys = ["service.name", "user.id", "user.email", "device.id", "trace_id", "name", "status", "kind", "duration_ms", "severity", "body"];

// A form state has start and end as UTC values of datetime-local inputs.
export const createFormState = () => ({ signal: "traces", range: "15", start: "", end: "", filters: [] });

const takesValue = (op) => !op.endsWith("exists");

// Returns the selection of the API for a form state. A relative range ends at now, in Unix milliseconds.
export function convertFormState({ signal, range, start, end, filters }, now = Date.now()) {
  const selection = { signal, filters: filters.map(({ key, op, value }) => (takesValue(op) ? { key, op, value } : { key, op })) };
  const convertTime = (text) => (text ? new Date(`${text}Z`).toISOString() : undefined);
  if (range === "custom") return { ...selection, start: convertTime(start), end: convertTime(end) };
  return range === "any" ? selection : { ...selection, start: new Date(now - range * 60_000).toISOString(), end: new Date(now).toISOString() };
}

// Returns the fields for state, with extraControls beside them, and a function that reads their state.
export function createSelectionFields(state, ...extraControls) {
  const signal = createSelect(signals, state.signal, { id: "signal" });
  const range = createSelect(ranges, state.range, { id: "range", onchange: showRange });
  const [start, end] = [state.start, state.end].map((value) => createInput({ type: "datetime-local", step: 1, value }));
  const customFields = [createField("From (UTC)", start), createField("Before (UTC)", end)];
  const filterRows = h("div.rows");

  function showRange() {
    for (const field of customFields) field.hidden = range.value !== "custom";
  }

  function addFilterRow(filter) {
    const key = createInput({ "aria-label": "Key", placeholder: "Key, such as user.id", list: "keys", required: true, value: filter.key });
    const value = createInput({ "aria-label": "Value", placeholder: "Value", list: "values", class: "grow", value: filter.value, disabled: !takesValue(filter.op) });
    const operator = createSelect(operators, filter.op, { "aria-label": "Operator", onchange: () => { value.disabled = !takesValue(operator.value); } });
    const row = h("div.row.filter", key, operator, value, createButton("button", "Remove", () => { row.remove(); addButton.focus(); }));
    filterRows.append(row);
    return key;
  }

  function readState() {
    const filters = [...filterRows.children].map(({ children: [key, operator, value] }) => ({ key: key.value.trim(), op: operator.value, value: value.value }));
    return { signal: signal.value, range: range.value, start: start.value, end: end.value, filters };
  }

  const addButton = createButton("button", "+ Add filter", () => addFilterRow({ key: "", op: "eq", value: "" }).focus());
  state.filters.forEach(addFilterRow);
  showRange();
  const fields = [
    h("div.row", createField("Records", signal), createField("Time", range), customFields, addButton, h("span.grow"), extraControls),
    filterRows, h("datalist", { id: "keys" }, suggestedKeys.map((value) => h("option", { value }))), h("datalist", { id: "values" }),
  ];
  return [fields, readState];
}
