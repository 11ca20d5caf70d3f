// The details of one flat record.
import { createElement as h, createFacts } from "./dom.js";
import { formatValue } from "./format.js";

export const getServiceName = (record) => formatValue(record.resource["service.name"]);

function renderDetails({ attributes, resource, ...fields }) {
  const renderGroup = (title, members) => Object.keys(members).length > 0 && h("div", h("h3", title),
    createFacts(Object.entries(members).map(([key, value]) => [key, formatValue(value)])));
  return h("div.record-details",
    fields.trace_id && !location.hash.endsWith(fields.trace_id) && h("a.button", { href: `#/traces/${fields.trace_id}` }, "Open the trace"),
    h("div.groups", renderGroup("Fields", fields), renderGroup("Attributes", attributes), renderGroup("Resource", resource)));
}

// Returns a row with cells that expands to the details of record, which are built on first use.
export function createRecordRow(record, ...cells) {
  const row = h("details.record", h("summary", cells));
  row.addEventListener("toggle", () => row.append(renderDetails(record)), { once: true });
  return row;
}
