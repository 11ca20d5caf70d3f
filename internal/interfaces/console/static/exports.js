// The list of exports with the form that creates one, and the parts of one export.
import { confirmAction, createBadge, createButton, createCard, createElement as h, createEmptyState, createFacts, createField, createForm, createHeading, createNotice, createSelect, createStackingTable, createTable, createTiles, replaceContent, saveFile } from "./dom.js";
import { formatBytes, formatCount, formatQuantity, formatTime } from "./format.js";
import { convertFormState, createFormState, createSelectionFields, signals } from "./selection.js";

const formats = { parquet: { label: "Parquet", suffix: ".parquet" }, otlp_json: { label: "OTLP JSON", suffix: ".jsonl" } };
const states = { running: ["busy", "Running"], ready: ["good", "Ready"], failed: ["bad", "Failed"], expired: ["neutral", "Expired"] };
const pageSize = 50;

const describeContent = (status) => `${Object.fromEntries(signals)[status.signal]}, ${formats[status.format].label}`;
const getFileName = (status, part) => part.url.split("/").at(-1) + formats[status.format].suffix;

function describeRange({ start, end }) {
  if (!start && !end) return "Any time";
  return [start && h("div", "From ", h("time", formatTime(start))), end && h("div", "Before ", h("time", formatTime(end)))];
}

function createStateBadge(status) {
  const [tone, label] = status.is_deleted ? ["neutral", "Deleted"] : states[status.state];
  return status.withdrawn_downloads ? createBadge(tone === "bad" ? tone : "warning", `${label}, files withdrawn`) : createBadge(tone, label);
}

function renderWithdrawals(downloads) {
  return createNotice("bad", "These downloaded files hold records of an erased person. Delete every copy:", downloads.map((download) =>
    h("p", h("span.code", download.file_name), h("span.muted", ` downloaded by ${download.callers.join(", ")}; withdrawn ${formatTime(download.withdrawn_at)}`))));
}

function renderUncheckedDownloads(downloads) {
  return createNotice("warning", "Erasures no longer check these downloaded files. If a receipt names this export, delete every copy of them too:", downloads.map((download) =>
    h("p", h("span.code", download.file_name), h("span.muted", ` downloaded by ${download.callers.join(", ")}`))));
}

function createProgress(status) {
  const max = status.estimated_row_count;
  return status.state === "running" && h("progress", { max, value: max && status.row_count, "aria-label": "Rows written" });
}

export function renderExportList(page) {
  const format = createSelect(Object.entries(formats).map(([value, { label }]) => [value, label]), "parquet");
  const submitButton = h("button.primary", "Create export");
  const [fields, readState] = createSelectionFields(createFormState(), createField("Format", format), submitButton);
  const [list, formErrors] = [h("div"), h("div", { role: "alert" })];
  let limit = pageSize;

  const createExport = () => page.runExclusively(submitButton, async () => {
    const status = await page.requestJSON("POST", "/exports", { ...convertFormState(readState()), format: format.value });
    location.hash = `#/exports/${status.id}`;
  }, formErrors);

  async function refresh() {
    const exports = [];
    let cursor = "";
    while (cursor !== null && exports.length < limit) {
      const answer = await page.requestJSON("GET", `/exports?${new URLSearchParams({ cursor, limit: pageSize })}`);
      exports.push(...answer.exports);
      cursor = answer.next_cursor;
    }
    const rows = exports.map((status) => [
      h("a.code", { href: `#/exports/${status.id}` }, status.id), [createStateBadge(status), createProgress(status)], describeContent(status), describeRange(status),
      [h("time", formatTime(status.created_at)), status.created_by && h("div.muted", `by ${status.created_by}`)], formatCount(status.row_count), formatBytes(status.size_bytes),
    ]);
    replaceContent(list, rows.length > 0 ? createStackingTable(["Export", "State", "Content", "Time range", "Created", ">Rows", ">Size"], rows) : createEmptyState("There are no exports."),
      h("div.actions", cursor && createButton("button", "Show more", () => { limit += pageSize; page.runAction(refresh); }, { id: "more" })));
  }

  page.pollUntilDone(2000, refresh);
  return [
    createHeading("Exports", "An export stays in the cluster for 24 hours and follows every erasure. A downloaded file does not."),
    page.errors, createCard("New export", createForm(createExport, fields), formErrors), createCard(null, list),
  ];
}

async function downloadPart(page, status, part) {
  const blob = await page.requestBlob("GET", part.url);
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", await blob.arrayBuffer()));
  if (Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("") !== part.sha256) throw new Error("The SHA-256 of the download differs. Download it again.");
  saveFile(getFileName(status, part), blob);
}

export function renderExport(page, id) {
  const [content, actions, withdrawals, actionErrors] = [h("div.page"), h("div.actions"), h("div", { role: "alert" }), h("div", { role: "alert" })];
  const path = `/exports/${id}`;
  const savedParts = new Map();
  let status, isDownloading = false;

  // A small part is saved before the second click of a double click, whose detail is 2.
  async function downloadParts(parts, click) {
    if (isDownloading || click.detail > 1) return;
    isDownloading = true;
    await page.runAction(async () => {
      for (const part of parts) {
        showStatus();
        await downloadPart(page, status, part);
        savedParts.set(part.url, part);
      }
    }, actionErrors);
    isDownloading = false;
    showStatus();
  }

  async function deleteExport() {
    if (!await confirmAction("Delete this export?", "Its files in the cluster are destroyed. Downloaded files are not affected.", "Delete")) return;
    await page.runAction(async () => { await page.requestJSON("DELETE", path); await refresh(); }, actionErrors);
  }

  function showStatus() {
    const isLive = status.state === "running" || status.state === "ready";
    const listUnsavedParts = () => status.parts.filter((part) => !savedParts.has(part.url));
    replaceContent(withdrawals, status.withdrawn_downloads && renderWithdrawals(status.withdrawn_downloads),
      status.unchecked_downloads && renderUncheckedDownloads(status.unchecked_downloads));
    replaceContent(actions, isLive && createButton("button", "Delete", deleteExport, { id: "delete" }),
      status.parts.length > 1 && createButton("button.primary", "Download all", (click) => downloadParts(listUnsavedParts(), click), { id: "download-all", disabled: isDownloading || listUnsavedParts().length === 0 }));
    replaceContent(content,
      createTiles([
        ["State", createStateBadge(status), isLive ? `Expires ${formatTime(status.expires_at)}` : status.reason],
        ["Rows", formatCount(status.row_count), describeContent(status)],
        ["Size", formatBytes(status.size_bytes), `Held by ${status.node}`],
        ["Revision", status.revision, `${formatCount(status.withdrawn_revision_count)} withdrawn by erasures`],
      ]),
      createCard(null, createFacts([["Time range", describeRange(status)], ["Created", `${formatTime(status.created_at)}${status.created_by ? ` by ${status.created_by}` : ""}`]])),
      status.state === "running" && createCard(status.withdrawn_revision_count > 0 ? "Replacing the parts that an erasure withdrew" : "Writing", createProgress(status)),
      status.state === "ready" && createCard(formatQuantity(status.parts.length, "part"), status.parts.length === 0 ? createEmptyState("No record matched.")
        : h("div.compact", createTable(["File", ">Rows", ">Size", ">Action"], status.parts.map((part) => [
          [h("span.code", getFileName(status, part)), " ", savedParts.has(part.url) && createBadge("good", "Saved")], formatCount(part.row_count), formatBytes(part.size_bytes),
          createButton("button.link", "Download", (click) => downloadParts([part], click), { id: part.url, "aria-disabled": String(isDownloading) }),
        ])))));
    return !isLive;
  }

  async function refresh() {
    status = await page.requestJSON("GET", path);
    return showStatus();
  }

  page.pollUntilDone(1000, refresh);
  return [createHeading("Export", h("span.code", id), actions), page.errors, actionErrors, withdrawals, content];
}
