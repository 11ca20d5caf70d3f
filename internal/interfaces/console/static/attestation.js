// The attestation that the disk of a node is gone, and its text in a receipt.
import { confirmAction, createElement as h, createField, createInput, createSelect } from "./dom.js";
import { formatTime } from "./format.js";

export function describeAttestedDisk(disk) {
  const encryption = { true: ", encrypted", false: ", not encrypted" }[disk.was_encrypted] ?? "";
  const confirmation = disk.confirmation ? `. Response: ${disk.confirmation}` : "";
  return `${disk.node} (${disk.node_id}): ${disk.fate ?? "destroyed"}${encryption}. Attested by ${disk.attested_by} at ${formatTime(disk.attested_at)}${confirmation}`;
}

// Asks for the statement about the disk of blocker, and sends it. No field has a default, because receipts cite each.
export async function attestDisk(page, blocker) {
  const fate = createSelect([["", "Select"], ["destroyed", "Destroyed"], ["lost", "Lost"], ["stolen", "Stolen"]], "");
  const encryption = createSelect([["", "Select"], ["true", "Encrypted"], ["false", "Not encrypted"]], "");
  const name = createInput({ placeholder: "Your name and a ticket" });
  const fields = h("span.rows", "Erasures then complete without this disk, and their receipts cite your statement. It cannot be revoked, and needs the scope admin.",
    createField("What became of it", fate), createField("Encryption", encryption), createField("Attested by", name));
  if (!await confirmAction(`Attest the disk of ${blocker.node}`, fields, "Attest permanently")) return;
  if ([fate, encryption, name].some((control) => control.value.trim() === "")) throw new Error("Nothing was attested: every field needs a value.");
  await page.requestJSON("POST", `/nodes/${blocker.node_id}/decommission`, { disk_fate: fate.value, disk_encrypted: encryption.value === "true", attested_by: name.value.trim() });
}
