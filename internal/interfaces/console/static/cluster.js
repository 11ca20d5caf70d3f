// The health of the nodes and partitions.
import { createBadge, createCard, createElement as h, createEmptyState, createHeading, createNotice, createTable, createTiles, replaceContent } from "./dom.js";
import { formatBytes, formatCount, formatQuantity } from "./format.js";

// The tables list the most severe tone first.
const tonesBySeverity = ["bad", "warning", "busy", "good", "neutral"];
const nodeTones = { up: "good", down: "bad", recovering: "warning", draining: "busy", decommissioned: "neutral" };

function getNodeHealth(node) {
  const qualifier = node.state === "decommissioned" ? "" : node.quarantined ? ", quarantined" : node.replaced ? ", replaced" : "";
  return [nodeTones[node.state], node.state + qualifier];
}

function getPartitionHealth(partition) {
  if (partition.unreadable) return ["bad", partition.leader ? "unreadable" : "unreadable, no leader"];
  if (!partition.leader) return ["bad", "no leader"];
  return partition.under_replicated ? ["warning", "under-replicated"] : ["good", "healthy"];
}

const sortBySeverity = (items, getHealth) => items.toSorted((a, b) => tonesBySeverity.indexOf(getHealth(a)[0]) - tonesBySeverity.indexOf(getHealth(b)[0]));
const getMaxOffset = (replicas) => Math.max(0, ...replicas.map((replica) => replica.offset));
const sumField = (nodes, field) => nodes.reduce((sum, node) => sum + node[field], 0);

function renderReplicas(replicas, downNodeIDs) {
  return h("div.chips", replicas.toSorted((a, b) => a.node.localeCompare(b.node, "en", { numeric: true })).map((replica) => {
    if (replica.failure) return createBadge("bad", `${replica.node}: ${replica.failure}`);
    if (downNodeIDs.has(replica.node_id)) return createBadge("bad", `${replica.node} down`);
    if (replica.state !== "active") return createBadge("busy", `${replica.node} ${replica.state}`);
    const lag = getMaxOffset(replicas) - replica.offset;
    return createBadge("neutral", lag > 0 ? `${replica.node} −${formatCount(lag)}` : replica.node);
  }));
}

function renderHealth({ nodes, partitions, erasure_sequence: head, completed_sequence: completed, controller_leader: leader }) {
  const members = nodes.filter((node) => node.state !== "decommissioned");
  const upCount = members.filter((node) => node.state === "up").length;
  const healthyCount = partitions.filter((partition) => getPartitionHealth(partition)[0] === "good").length;
  const unreadableCount = partitions.filter((partition) => partition.unreadable).length;
  const partitionTone = tonesBySeverity.find((tone) => partitions.some((partition) => getPartitionHealth(partition)[0] === tone));
  const downNodeIDs = new Set(nodes.filter((node) => node.state === "down").map((node) => node.id));
  const nodeRows = sortBySeverity(nodes, getNodeHealth).map((node) => [
    [h("strong", node.name), " ", h("span.code.muted", node.id)], createBadge(...getNodeHealth(node)), node.roles.join(", "), node.zone || "–",
    ...[node.stored_bytes, node.spill_bytes, node.pending_compaction_bytes, node.disk_available_bytes].map((size) => (["down", "decommissioned"].includes(node.state) ? "–" : formatBytes(size))),
  ]);
  const partitionRows = sortBySeverity(partitions, getPartitionHealth).map((partition) => [
    h("strong", partition.id), createBadge(...getPartitionHealth(partition)), partition.leader || "–",
    renderReplicas(partition.log_replicas, downNodeIDs), renderReplicas(partition.storage_replicas, downNodeIDs),
    formatCount(Math.max(0, getMaxOffset(partition.log_replicas) - getMaxOffset(partition.storage_replicas))),
  ]);
  return [
    unreadableCount > 0 && createNotice("bad", `${formatQuantity(unreadableCount, "partition is", "partitions are")} unreadable.`,
      h("p", "Queries that need stored records fail until one storage replica of each returns.")),
    createTiles([
      ["Nodes up", `${upCount} of ${members.length}`, `Controller leader: ${leader}`, upCount === members.length ? "good" : "bad"],
      ["Healthy partitions", `${healthyCount} of ${partitions.length}`, `${formatBytes(sumField(members, "stored_bytes"))} stored`, partitionTone],
      ["Spill", formatBytes(sumField(members, "spill_bytes")), "Queryable data that waits for storage"],
      ["Open ledger entries", formatCount(head - completed), `Completed through ${formatCount(completed)} of ${formatCount(head)}`],
    ]),
    createCard(formatQuantity(nodes.length, "node"), createTable(["Node", "State", "Roles", "Zone", ">Stored", ">Spill", ">To compact", ">Free disk"], nodeRows)),
    createCard(formatQuantity(partitions.length, "partition"), partitions.length === 0 ? createEmptyState("The cluster needs 3 collectors and 2 storage nodes.") : [
      createTable(["Partition", "Health", "Leader", "Log replicas", "Storage replicas", ">Storage lag"], partitionRows),
      h("p.muted", "Lag is counted in log entries; “n2 −5” is 5 behind the newest replica of its kind. Storage trails the log by a few entries even when idle."),
    ]),
  ];
}

export function renderCluster(page) {
  const content = h("div.page");
  const refresh = async () => replaceContent(content, renderHealth(await page.requestJSON("GET", "/cluster")));
  // The last response would show a failed cluster as healthy.
  page.pollUntilDone(2000, refresh, page.errors, () => replaceContent(content, createCard(null, createEmptyState("The state of the cluster is unknown. The console of another node may have it."))));
  return [createHeading("Cluster", "An erasure completes only when every node has confirmed it."), page.errors, content];
}
