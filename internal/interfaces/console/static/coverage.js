// What a partial response lacks.
import { createElement as h, createNotice } from "./dom.js";
import { formatQuantity } from "./format.js";

const maxNamedCount = 8;
const maxListedShardCount = 1000;

const formatList = (items) => items.slice(0, maxNamedCount).join(", ") + (items.length > maxNamedCount ? ", …" : "");

export function renderPartialNotice({ partial, missing_shards: shards, missing_partitions: partitions }, ...actions) {
  if (!partial) return null;
  const missing = shards
    ? `${shards.length >= maxListedShardCount ? "at least " : ""}${formatQuantity(shards.length, "shard")} (${formatList(shards)})`
    : `${formatQuantity(partitions.length, "partition")} (${formatList(partitions)})`;
  return createNotice("warning", "This answer is incomplete.",
    h("p", `The stored records of ${missing} could not be read in time. Records that still wait in the collectors' spill are included.`),
    h("div.actions", h("a.button", { href: "#/cluster" }, "See the cluster"), actions));
}
