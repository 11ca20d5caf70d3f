// The services that still send records of erased people.
import { createCard, createElement as h, createEmptyState, createHeading, createTable, replaceContent } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

// services is that member of an answer about drops.
export function createDropTable(services) {
  return h("div.compact", createTable(["Service", ">Dropped records"], services.map((service) => [
    [
      service.service_name ? h("strong", service.service_name) : h("span.muted", "Unnamed, or the name is not available"),
      service.last_dropped_at && h("div.muted", "Last at ", h("time", formatTime(service.last_dropped_at))),
    ],
    formatCount(service.dropped_record_count),
  ])));
}

export function renderDrops(page) {
  const table = h("div");
  page.pollUntilDone(10_000, async () => {
    const { services } = await page.requestJSON("GET", "/erasures/drops");
    replaceContent(table, createCard(null, services.length > 0 ? createDropTable(services) : createEmptyState("No record of an erased person has arrived.")));
  });
  return h("div.page.narrow",
    createHeading("Later arrivals", "These services have sent records of people who were already erased. Tombline dropped them, but the sender may keep a copy."), page.errors, table);
}
