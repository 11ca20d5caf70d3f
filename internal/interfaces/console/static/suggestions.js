// Suggestions of keys and values. A value can name a person, so each focus
// fetches them again, and they leave the page when the focus does.
import { createElement as h } from "./dom.js";
import { formatValue } from "./format.js";
import { convertFormState } from "./selection.js";

const sampleSize = 300;
const maxSuggestionCount = 5000;
const fieldsBySignal = {
  traces: ["name", "status", "kind", "duration_ms", "status_message", "trace_id"],
  logs: ["severity", "body", "trace_id"],
  metrics: ["name", "type", "value"],
};
const valuesByKey = new Map([["status", ["error", "ok", "unset"]], ["severity", ["FATAL", "ERROR", "WARN", "INFO", "DEBUG", "TRACE"]]]);

// A listing of every key would read every attribute in the time range.
const fetchSample = async (page, selection) => (await page.requestJSON("POST", "/query", { ...selection, limit: sampleSize })).records;

async function listKeys(page, selection) {
  const records = await fetchSample(page, selection);
  return [...fieldsBySignal[selection.signal], ...records.flatMap((record) => Object.keys({ ...record.attributes, ...record.resource })).sort()];
}

async function listValues(page, selection, key) {
  if (valuesByKey.has(key) || key === "") return valuesByKey.get(key) ?? [];
  // These counts need no attribute of a record.
  if (key === "service.name" || (key === "name" && selection.signal === "metrics")) {
    return (await page.requestJSON("POST", "/count", { ...selection, group_by: [key] })).groups.map((group) => group.keys[key]);
  }
  return (await fetchSample(page, selection)).map((record) => record[key] ?? record.attributes[key] ?? record.resource[key]);
}

// Fills the lists "keys" and "values" of form for its focused input. readState returns the state of form.
export function attachSuggestions(page, form, readState) {
  form.addEventListener("focusin", async ({ target: input }) => {
    if (!input.list) return;
    const state = readState();
    const rowIndex = [...form.querySelectorAll(".filter")].indexOf(input.closest(".filter"));
    const filters = state.filters.filter((filter, index) => index !== rowIndex && filter.key !== "" && filter.value !== "");
    const selection = { ...convertFormState({ ...state, filters }), allow_partial: true };
    selection.end ??= new Date().toISOString();
    // The search reports any error itself.
    const suggestions = await (input.list.id === "keys" ? listKeys(page, selection) : listValues(page, selection, state.filters[rowIndex].key)).catch(() => null);
    if (!suggestions || document.activeElement !== input) return;
    const texts = new Set(suggestions.filter((value) => value !== null && typeof value !== "object").map(formatValue).filter(Boolean));
    input.list.replaceChildren(...[...texts].slice(0, maxSuggestionCount).map((value) => h("option", { value })));
  });
  form.addEventListener("focusout", () => form.querySelector("#values").replaceChildren());
}
