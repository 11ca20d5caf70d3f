// The details of one flat record.
import { LongInteger } from "./api.js";
import { createButton, createElement as h, createFacts } from "./dom.js";
import { formatValue } from "./format.js";
import { searchLogs } from "./search_history.js";

const maxPathDepth = 8;

export const getServiceName = (record) => formatValue(record.resource["service.name"]);

// The severity texts that mean an error in a log record without a severity number, for JavaScript and RE2.
export const errorTextPattern = "^(err|error|fatal|crit|critical|severe|panic|alert|emerg|emergency)[0-9]?$";
const errorText = new RegExp(errorTextPattern, "i");

export const getSeverity = ({ severity, severity_text: text }) => (severity === "UNSPECIFIED" && text) || severity;
export const isError = (record) => record.status === "error" || errorText.test(getSeverity(record));

const isObject = (value) => typeof value === "object" && value !== null && !(value instanceof LongInteger);
const isMultiline = (value) => typeof value === "string" && value.trim().includes("\n");

// Returns [path, value] for each member of object and of its nested objects. An array of short values stays whole.
function flattenMembers(object, prefix = "", depth = 0) {
  return Object.entries(object).flatMap(([key, value]) => {
    const isNested = isObject(value) && (Array.isArray(value) ? value.some((element) => isObject(element) || isMultiline(element)) : Object.keys(value).length > 0);
    return isNested && depth < maxPathDepth ? flattenMembers(value, `${prefix}${key}.`, depth + 1) : [[prefix + key, value]];
  });
}

// Returns the texts of several lines that body, if it is a line of JSON, has escaped.
function listEscapedTexts(body) {
  try {
    return flattenMembers({ body: JSON.parse(body) }).filter(([, value]) => isMultiline(value));
  } catch {
    return [];
  }
}

function renderDetails({ attributes, resource, ...fields }) {
  const groups = [["Fields", fields], ["Attributes", attributes], ["Resource", resource]].map(([title, members]) => [title, flattenMembers(members)]);
  const texts = [...groups.flatMap(([, members]) => members.filter(([, value]) => isMultiline(value))), ...listEscapedTexts(fields.body)];
  const renderGroup = ([title, members]) => members.length > 0 && h("div", h("h3", title),
    createFacts(members.filter(([, value]) => !isMultiline(value)).map(([path, value]) => [path, formatValue(value)])));
  const { trace_id, span_id } = fields;
  return h("div.record-details",
    h("div.actions",
      trace_id && !location.hash.toLowerCase().endsWith(trace_id) && h("a.button", { href: `#/traces/${trace_id}` }, "Open the trace"),
      trace_id && span_id && "duration_ms" in fields && createButton("button", "Logs of this span", () => searchLogs({ trace_id, span_id }))),
    texts.map(([path, text]) => h("div.text", h("h3", path), h("pre.code", { tabindex: 0 }, text))),
    h("div.groups", groups.map(renderGroup)));
}

// Returns a row with cells that expands to the details of record, which are built on first use.
export function createRecordRow(record, ...cells) {
  const row = h("details.record", h("summary", cells));
  row.addEventListener("toggle", () => row.append(renderDetails(record)), { once: true });
  return row;
}
