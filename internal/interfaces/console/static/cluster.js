// The health of the nodes, partitions and windows.
import { createBadge, createCard, createElement as h, createEmptyState, createField, createHeading, createInput, createNotice, createTable, createTiles, patchContent } from "./dom.js";
import { formatBytes, formatCount, formatQuantity, formatTime } from "./format.js";

// The tables list the most severe tone first.
const tonesBySeverity = ["bad", "warning", "busy", "good", "neutral"];
const maxRowCount = 50;
// The tone and the title of each state in the health of the cluster.
const conditions = {
  safe: ["good", "Data is safe"], degraded: ["warning", "Data is intact, with fewer copies"], unavailable: ["bad", "Some data is unavailable"], lost: ["warning", "Some data was lost"],
  accepted: ["good", "Writes are accepted"], partly_refused: ["bad", "Some writes are refused"], refused: ["bad", "Writes are refused"],
};
const nodeTones = { up: "good", down: "bad", recovering: "warning", draining: "busy", decommissioned: "neutral" };

function getNodeHealth(node) {
  const qualifier = node.state === "decommissioned" ? "" : node.quarantined ? ", quarantined" : node.replaced ? ", replaced" : "";
  return node.ingest_refusal ? ["bad", `${node.state}, no space`] : [nodeTones[node.state], node.state + qualifier];
}

function getPartitionHealth(partition) {
  if (partition.unreadable) return ["bad", partition.leader ? "unreadable" : "unreadable, no leader"];
  if (!partition.leader) return ["bad", "no leader"];
  return partition.under_replicated ? ["warning", "under-replicated"] : ["good", "healthy"];
}

function getShardHealth({ unreadable_shard_count: unreadable, under_replicated_shard_count: underReplicated, lost_shard_count: lost }) {
  const texts = [[unreadable, "unreadable"], [underReplicated - unreadable, "under-replicated"], [lost, "lost"]].filter(([count]) => count > 0).map(([count, state]) => `${formatCount(count)} ${state}`);
  return [unreadable + lost > 0 ? "bad" : underReplicated > 0 ? "warning" : "good", texts.join(", ") || "healthy"];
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

function renderSummary({ health, nodes, partitions, layout, erasure_sequence: head, completed_sequence: completed, controller_leader: leader }) {
  const members = nodes.filter((node) => node.state !== "decommissioned");
  const upCount = members.filter((node) => node.state === "up").length;
  const readableCount = partitions.filter((partition) => getPartitionHealth(partition)[0] !== "bad").length;
  return [
    h("div.conditions", [health.data, health.writes].map(({ state, description }) => createNotice(...conditions[state], h("p", description)))),
    createTiles([
      ["Nodes up", `${upCount} of ${members.length}`, `Controller leader: ${leader}`, upCount === members.length ? "good" : "warning"],
      ["Readable partitions", `${readableCount} of ${partitions.length}`, `${formatBytes(sumField(members, "stored_bytes"))} stored in all copies`, readableCount === partitions.length ? "good" : "bad"],
      ["Readable shards", `${formatCount(layout.shard_count - layout.unreadable_shard_count - layout.lost_shard_count)} of ${formatCount(layout.shard_count)}`,
        `In ${formatQuantity(layout.window_count, "window")}`, getShardHealth(layout)[0] === "bad" ? "bad" : "good"],
      ["Spill", formatBytes(sumField(members, "spill_bytes")), "Queryable data that waits for storage"],
      ["Open ledger entries", formatCount(head - completed), `Completed through ${formatCount(completed)} of ${formatCount(head)}`],
    ]),
  ];
}

// Returns a table of the most severe of items, with the cells that listCells returns.
function renderItems(items, getHealth, headers, listCells) {
  return [
    items.length > 0 ? createTable(headers, sortBySeverity(items, getHealth).slice(0, maxRowCount).map(listCells)) : createEmptyState("None matches."),
    items.length > maxRowCount && h("p.muted", `The ${maxRowCount} least healthy of ${formatCount(items.length)} are listed. Filter to find another.`),
  ];
}

// filterText selects nodes by name, ID, role, zone or state, and the partitions that have a replica on one.
function renderTables({ nodes, partitions, layout }, filterText) {
  const downNodeIDs = new Set(nodes.filter((node) => node.state === "down").map((node) => node.id));
  const selectedNodes = nodes.filter((node) => node.id === filterText || [node.name, node.zone, node.state, ...node.roles].some((text) => text.includes(filterText)));
  const selectedIDs = new Set(selectedNodes.map((node) => node.id));
  const selectedPartitions = partitions.filter((partition) => [...partition.log_replicas, ...partition.storage_replicas].some((replica) => selectedIDs.has(replica.node_id)));
  const listNodeCells = (node) => [
    [h("strong", node.name), " ", h("span.code.muted", node.id)], createBadge(...getNodeHealth(node)), node.roles.join(", "), node.zone || "–",
    ...[node.stored_bytes, node.spill_bytes, node.pending_compaction_bytes, node.disk_available_bytes].map((size) => (["down", "decommissioned"].includes(node.state) ? "–" : formatBytes(size))),
  ];
  const listPartitionCells = (partition) => [
    h("strong", partition.id), createBadge(...getPartitionHealth(partition)), partition.leader || "–",
    renderReplicas(partition.log_replicas, downNodeIDs), renderReplicas(partition.storage_replicas, downNodeIDs),
    formatCount(Math.max(0, getMaxOffset(partition.log_replicas) - getMaxOffset(partition.storage_replicas))),
  ];
  const listWindowCells = (window) => [
    h("strong", window.id), createBadge(...getShardHealth(window)), h("time", formatTime(window.oldest_arrival)), window.open ? "Open" : h("time", formatTime(window.newest_arrival)),
    formatCount(window.shard_count), formatCount(window.record_count), formatBytes(window.size_bytes),
  ];
  return [
    createCard(formatQuantity(nodes.length, "node"),
      renderItems(selectedNodes, getNodeHealth, ["Node", "State", "Roles", "Zone", ">Stored", ">Spill", ">To compact", ">Free disk"], listNodeCells)),
    createCard(formatQuantity(partitions.length, "partition"), partitions.length === 0 ? createEmptyState("The cluster needs 3 collectors and 2 storage nodes.") : [
      renderItems(selectedPartitions, getPartitionHealth, ["Partition", "Health", "Leader", "Log replicas", "Storage replicas", ">Storage lag"], listPartitionCells),
      h("p.muted", "Lag is counted in log entries; “n2 −5” is 5 behind the newest replica of its kind. Storage trails the log by a few entries even when idle."),
    ]),
    layout.window_count > 0 && createCard(formatQuantity(layout.window_count, "window"),
      renderItems(layout.windows, getShardHealth, ["Window", "Health", "Arrivals from", "Until", ">Shards", ">Records", ">Size"], listWindowCells),
      h("p.muted", "A window has the regrouped records of all partitions. The newest windows are listed, and older ones that lack a copy.")),
  ];
}

export function renderCluster(page) {
  const [summary, tables] = [h("div.page"), h("div.page")];
  const filter = createInput({ id: "node-filter", type: "search", placeholder: "Name, role or zone", oninput: showCluster });
  let cluster;

  function showCluster() {
    patchContent(summary, cluster ? renderSummary(cluster) : createCard(null, createEmptyState("The state of the cluster is unknown. The console of another node may have it.")));
    patchContent(tables, cluster && renderTables(cluster, filter.value.trim()));
  }

  function setCluster(response) {
    cluster = response;
    showCluster();
  }

  // The last response would show a failed cluster as healthy.
  page.pollUntilDone(2000, async () => setCluster(await page.requestJSON("GET", "/cluster")), page.errors, () => setCluster(null));
  return [createHeading("Cluster", "An erasure completes only when every node has confirmed it."), page.errors, summary, h("div.row", createField("Filter by node", filter)), tables];
}
