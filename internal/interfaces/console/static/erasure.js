// The progress, the blockers and the receipt of one erasure.
import { attestDisk, describeAttestedDisk } from "./attestation.js";
import { createButton, createCard, createElement as h, createFacts, createHeading, createNotice, createStackingTable, createTiles, replaceContent, saveFile } from "./dom.js";
import { createDropTable } from "./drops.js";
import { createErasureBadge, createErasureLink, formatCompletionTime, formatRemovedCount } from "./erasure_list.js";
import { formatBytes, formatCount, formatDuration, formatQuantity, formatTime } from "./format.js";

const consumerKinds = {
  log_replica: ["Ingest logs", "Batches as they arrived"],
  spill: ["Spill", "Data that waits for storage"],
  storage_replica: ["Storage", "Stored records"],
  index: ["Indexes", "Lookup entries of the records"],
  export: ["Exports", "Files prepared for download"],
  reader: ["Responses", "Queries and downloads in flight"],
};

const causeDescriptions = {
  ledger_missing: "The cluster lacks its ledger of erasures",
  unreachable: "The node is down or cut off",
  replaced: "The old disk of the node is unaccounted for",
  quarantined: "The disk of the node was rolled back",
  disk_full: "The disk is full",
  io_error: "The disk has I/O errors",
  corrupt: "Stored data is corrupt",
  no_leader: "The partition has no leader",
  diverged: "The log of the node holds batches that the others lost",
  links_unreadable: "The traces of the person cannot be searched",
  link_backlog: "Waiting for the search for traces, because a disk is nearly full",
  discovery: "Searching for the traces of the person",
  recovering: "The node has not reported: it may be down",
  rule_backfill: "Older data is being scanned under new rules",
  lagging: "Catching up",
  scrubbing: "Removing records",
  in_progress: "Not confirmed yet",
};

const describeKeptTraces = ({ kept_shared_trace_count: count }) =>
  `${formatQuantity(count, "trace")} named more than 8 people. The records that name this person are gone, but others were kept.`;

// drops is the answer about the drops of erasure, unless it is not available.
function renderSummary(erasure, drops) {
  if (erasure.removed_record_count === 0) {
    const earlierLinks = drops?.earlier_erasures?.map((id) => [" ", createErasureLink({ id })]);
    return createNotice("warning", "This erasure removed no record.", earlierLinks ? h("p", "An identifier was already erased, and its later arrivals count there:", earlierLinks)
      : h("p", "Unless another erasure had removed them, check the spelling and the kind of each identifier, and file it again. Records with these identifiers that arrive later are dropped."));
  }
  if (erasure.state === "completed") {
    return createNotice("good", "The records are gone from every copy in the cluster.", h("p", "Records of this person that arrive later are dropped and counted."),
      erasure.kept_shared_trace_count && h("p", describeKeptTraces(erasure)));
  }
  if (erasure.needs_operator) {
    return createNotice("bad", "An operator must act before this erasure can complete.",
      h("p", "The records are already hidden from queries and downloads, but a copy may remain on a disk. Send the link to this page to the operations team."));
  }
  if (erasure.blockers.some((blocker) => !blocker.action.startsWith("none"))) {
    return createNotice("warning", "The records are hidden, but a fault delays their removal.",
      h("p", "The erasure continues by itself if the fault below passes. If it lasts a minute, an operator must act."));
  }
  return createNotice("busy", "The records are hidden and are being removed.", h("p", "Nothing needs to be done. This page updates by itself."));
}

// progress maps a kind of consumer to its acknowledged_count and consumer_count.
function renderProgress(progress) {
  return createCard("Copies", h("ul.consumers", Object.entries(consumerKinds).filter(([kind]) => progress[kind]).map(([kind, [name, description]]) => {
    const { acknowledged_count: value, consumer_count: max } = progress[kind];
    return h("li", h("strong", name), h("span", `${formatCount(value)} of ${formatCount(max)} confirmed`),
      h(value === max ? "progress.good" : "progress", { value, max, "aria-label": name }), h("small.muted", description));
  })));
}

function formatBackfill({ scanned_bytes: scannedBytes, remaining_bytes: remainingBytes, estimated_remaining_seconds: seconds }) {
  return `${formatBytes(scannedBytes)} scanned, ${formatBytes(remainingBytes)} left${seconds ? `, about ${formatDuration(1000 * seconds)}` : ""}`;
}

// One row stands for the blockers of one node with one cause, which share their action.
function renderBlockers(erasure, attest) {
  const groups = Map.groupBy(erasure.blockers, (blocker) => `${blocker.node_id} ${blocker.cause} ${blocker.action}`);
  const listDistinct = (values) => [...new Set(values)].filter((value) => value !== null).join(", ");
  const rows = [...groups.values()].map((blockers) => {
    const { node, node_id: nodeID, cause, action, backfill } = blockers[0];
    const partitions = listDistinct(blockers.map((blocker) => blocker.partition));
    return [
      [h("strong", node), h("div.code.muted", nodeID)],
      [causeDescriptions[cause] ?? cause, backfill !== undefined && h("div", formatBackfill(backfill)), h("div.muted", h("code", cause), " since ", h("time", formatTime(Math.min(...blockers.map((blocker) => Date.parse(blocker.since))))))],
      [listDistinct(blockers.map((blocker) => consumerKinds[blocker.consumer]?.[0] ?? blocker.consumer)), partitions !== "" && h("div.muted", `Partitions: ${partitions}`)],
      [action[0].toUpperCase() + action.slice(1),
        ["unreachable", "replaced"].includes(cause) && h("div", createButton("button.link", "Attest that its disk is gone", () => attest(blockers[0]), { id: `attest-${nodeID}` }))],
    ];
  });
  const omittedCount = erasure.blocker_count - erasure.blockers.length;
  return createCard("Waiting for", rows.length > 0 ? createStackingTable(["Node", "Cause", "Copies", "Remedy"], rows) : h("p", erasure.reason),
    omittedCount > 0 && h("p.muted", `${formatQuantity(omittedCount, "less urgent blocker is", "less urgent blockers are")} not shown.`));
}

// The file is saved as the cluster sent it, because the signature covers its text.
function renderReceipt({ receipt, signature, algorithm }, blob) {
  const fileName = `receipt-${receipt.erasure_id}.json`;
  const createList = (items) => (items.length > 0 ? items.map((item) => h("div", item)) : "None");
  const createExportList = (items) => createList(items.map((item) => `${item.export_id}, by ${item.caller} at ${formatTime(item.downloaded_at)}`));
  return h("section.card", { id: "receipt" },
    h("div.heading", h("h2", "Receipt"), h("div.actions",
      createButton("button", "Print", () => print()), createButton("button.primary", "Download signed receipt", () => saveFile(fileName, blob)))),
    receipt.downloaded_exports.length > 0 && createNotice("warning", "Files with this person's records had already been downloaded.",
      h("p", "An erasure does not reach them. Ask the holders below to delete their copies.")),
    createFacts([
      ["Erased", `${formatQuantity(receipt.subject_count, "identifier")}: ${receipt.subject_keys.join(", ")}`],
      ["Stored records removed", formatRemovedCount(receipt)],
      receipt.kept_shared_trace_count && ["Shared traces kept", describeKeptTraces(receipt)],
      receipt.downloads_lost_at && ["Downloads lost", `Exports that were downloaded before ${formatTime(receipt.downloads_lost_at)} may be missing from this receipt.`],
      receipt.controllers_recovered_at && ["Recovery", `A node that only the controllers before ${formatTime(receipt.controllers_recovered_at)} knew may have kept records.`],
      receipt.links_lost_at && ["Links lost", `Linked records that arrived before ${formatTime(receipt.links_lost_at)} may have stayed.`],
      ["Downloaded exports", createExportList(receipt.downloaded_exports)],
      ["Downloaded exports that may hold the subject", createExportList(receipt.unchecked_exports ?? [])],
      ["Attested disks", createList(receipt.attested_disks.map(describeAttestedDisk))],
      ["Matching rules", `Version ${receipt.rule_version}`],
      [`Signature (${algorithm})`, h("span.code", signature)],
      ["Verify offline", h("code", `tombline receipt verify ${fileName} --key-file receipt-key.json`)],
    ]));
}

function renderTiles(erasure, drops) {
  return createTiles([
    ["Case reference", erasure.reference || "None", `Ledger entry ${formatCount(erasure.sequence)}`],
    ["State", createErasureBadge(erasure), `Filed ${formatTime(erasure.requested_at)}`],
    erasure.completed_at ? ["Records removed", formatRemovedCount(erasure), `Completed in ${formatCompletionTime(erasure)}, at ${formatTime(erasure.completed_at)}`]
      : ["Copies to confirm", formatCount(erasure.blocker_count), "Completion takes every copy"],
    ["Later arrivals dropped", drops ? formatCount(drops.dropped_record_count) : "–", drops ? "Retries and replays included" : "Not available at the moment"],
  ]);
}

export function renderErasure(page, id) {
  const [summary, tiles, services, details, actionErrors] = [h("div", { role: "status" }), h("div"), h("div"), h("div.page"), h("div", { role: "alert" })];
  const path = `/erasures/${id}`;
  const attest = (blocker) => page.runAction(() => attestDisk(page, blocker), actionErrors);
  let erasure, drops;

  function showStatus() {
    if (!erasure) return;
    replaceContent(summary, renderSummary(erasure, drops));
    replaceContent(tiles, renderTiles(erasure, drops));
    replaceContent(services, drops?.services.length > 0 && createCard("Services that still send this person's records", createDropTable(drops.services)));
  }

  page.pollUntilDone(1000, async () => {
    erasure = await page.requestJSON("GET", path);
    showStatus();
    if (erasure.state !== "completed") {
      replaceContent(details, erasure.progress && renderProgress(erasure.progress), renderBlockers(erasure, attest));
      return false;
    }
    const blob = await page.requestBlob("GET", `/api/v1${path}/receipt`);
    const signed = JSON.parse(await blob.text());
    const progress = Object.entries(signed.receipt.consumers).map(([kind, count]) => [kind, { acknowledged_count: count, consumer_count: count }]);
    replaceContent(details, renderProgress(Object.fromEntries(progress)), renderReceipt(signed, blob));
    return true;
  });
  // The count needs every partition, so its failure must not hide the blockers.
  page.pollUntilDone(5000, async () => {
    drops = await page.requestJSON("GET", `${path}/drops`).catch(() => undefined);
    showStatus();
  }, h("div"));
  return [createHeading(`Erasure ${id}`), page.errors, summary, tiles, services, details, actionErrors];
}
