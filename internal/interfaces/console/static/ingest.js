// The services and tokens that send most, and the rules that limit a token or drop a service.
import {
  confirmAction, createBadge, createButton, createCard, createElement as h, createEmptyState, createField, createForm, createHeading, createInput, createNotice,
  createStackingTable, createTiles, patchContent,
} from "./dom.js";
import { formatBytes, formatCount, formatQuantity, formatTime } from "./format.js";

const listedCount = 20;
const unnamedDigest = "0000000000000000";

const formatRate = (rate) => rate.toLocaleString("en-US", { maximumFractionDigits: rate < 10 ? 2 : 0 });
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const countRejected = (records) => records.erased + records.dropped + records.malformed;
const getServiceLabel = ({ name, digest }) => name || (digest === unnamedDigest ? "No service.name" : `Service ${digest}`);
const renderName = (label, digest, badge) => (digest ? [h("strong", label), badge && [" ", badge], h("div.muted.code", digest)] : h("span.muted", "All others"));

// Polling patches the tables in place, so a button has no listener of its own.
const createAction = (action, text, label, digest) =>
  h("button", { type: "button", "data-action": action, "data-digest": digest, "data-label": label, "aria-label": `${text} ${label}` }, text);

function renderServices({ services, other_services: others }, rules) {
  const rows = [...services, others].filter((service) => sumValues(Object.values(service.records_per_second)) > 0).map((service) => {
    const { digest, records_per_second: records } = service;
    const isDropped = rules.service_drops.some((drop) => drop.digest === digest);
    return [
      renderName(getServiceLabel(service), digest, isDropped && createBadge("bad", "dropped")),
      ...[records.stored, records.duplicate, records.erased, records.dropped].map(formatRate),
      digest && !isDropped && createAction("drop", "Drop", getServiceLabel(service), digest),
    ];
  });
  return rows.length > 0 ? createStackingTable(["Service", ">Stored", ">Duplicate", ">Erased", ">Dropped", ">"], rows) : createEmptyState("No record has arrived in the last seconds.");
}

function renderTokens({ tokens, other_tokens: others }, rules) {
  const rows = [...tokens, others].filter((token) => sumValues(Object.values(token.requests_per_second)) > 0).map((token) => {
    const { digest, records_per_second: records, requests_per_second: requests } = token;
    return [
      renderName(token.name, digest, rules.token_limits.some((limit) => limit.digest === digest) && createBadge("warning", "limited")),
      ...[records.stored, records.duplicate, countRejected(records)].map(formatRate), formatBytes(token.bytes_per_second),
      ...[requests.accepted, requests.limited, requests.unavailable, requests.invalid].map(formatRate),
      digest && createAction("limit", "Limit", token.name, digest),
    ];
  });
  const headers = ["Token", ">Stored", ">Duplicate", ">Rejected", ">Request bytes", ">Requests OK", ">Limited", ">Unavailable", ">Invalid", ">"];
  return rows.length > 0 ? createStackingTable(headers, rows) : createEmptyState("No request has arrived in the last seconds.");
}

function renderRules({ token_limits: limits, service_drops: drops }) {
  const rows = [
    ...limits.map((limit) => [limit, limit.name, `Token limited to ${formatQuantity(limit.records_per_second, "record")} a second`, "token-limits"]),
    ...drops.map((drop) => [drop, getServiceLabel(drop), "Service dropped", "service-drops"]),
  ].map(([rule, label, effect, path]) => [renderName(label, rule.digest), effect, `${formatTime(rule.set_at)} by ${rule.set_by}`, createAction(path, "Lift", label, rule.digest)]);
  return rows.length > 0 ? createStackingTable(["Name", "Rule", "Set", ">"], rows) : createEmptyState("No token is limited, and no service is dropped.");
}

function renderTotals(traffic) {
  const sumTokens = (select) => sumValues([...traffic.tokens, traffic.other_tokens].map(select));
  const refusedRate = sumTokens(({ requests_per_second: requests }) => requests.limited + requests.unavailable + requests.invalid);
  return [
    traffic.missing_node_count > 0 && createNotice("warning", "The rates are incomplete", h("p", `Nodes that are down or have not responded: ${formatCount(traffic.missing_node_count)}.`)),
    createTiles([
      ["Stored records", formatRate(sumTokens((token) => token.records_per_second.stored)), "Without duplicates and rejected records"],
      ["Rejected records", formatRate(sumTokens((token) => countRejected(token.records_per_second))), "Erased, dropped or malformed"],
      ["Accepted requests", formatRate(sumTokens((token) => token.requests_per_second.accepted)), `${formatBytes(sumTokens((token) => token.bytes_per_second))} a second, stored or not`],
      ["Refused requests", formatRate(refusedRate), "Limited, unavailable or invalid", refusedRate > 0 ? "warning" : "neutral"],
    ]),
  ];
}

export function renderIngest(page) {
  const [totals, services, tokens, ruleList] = [h("div.page"), h("div"), h("div"), h("div")];
  // A poll clears page.errors, so the errors of changes have their own container.
  const actionErrors = h("div", { role: "alert" });
  const tokenName = createInput({ id: "token-name", required: true, maxlength: 64 });
  const rate = createInput({ id: "token-rate", type: "number", required: true, min: 1, max: 1e9, step: 1 });
  const serviceName = createInput({ id: "service-name", required: true });
  let traffic, rules, changeCount = 0;

  function showState() {
    patchContent(ruleList, renderRules(rules));
    if (!traffic) return;
    patchContent(totals, renderTotals(traffic));
    patchContent(services, renderServices(traffic, rules));
    patchContent(tokens, renderTokens(traffic, rules));
  }

  const changeRules = (method, path, body, form) => page.runAction(async () => {
    rules = await page.requestJSON(method, `/ingest/${path}`, body);
    changeCount++;
    form?.reset();
    showState();
  }, actionErrors);

  async function dropService(label, body, form) {
    const message = `All records of "${label}" that arrive from now on are lost, until you lift the rule. Its senders do not retry them.`;
    if (await confirmAction("Drop this service?", message, "Drop its records")) await changeRules("POST", "service-drops", body, form);
  }

  function handleClick(event) {
    const { action, digest, label } = event.target.closest("[data-action]")?.dataset ?? {};
    // The first click of a double click may have moved another row under the pointer.
    if (!action || event.detail > 1) return;
    if (action === "drop") return dropService(label, { digest });
    if (action !== "limit") return changeRules("DELETE", `${action}/${digest}`);
    tokenName.value = label;
    rate.focus();
  }

  page.pollUntilDone(3000, async () => {
    const knownChangeCount = changeCount;
    const [newTraffic, newRules] = await Promise.all([page.requestJSON("GET", `/ingest/traffic?limit=${listedCount}`), page.requestJSON("GET", "/ingest/rules")]);
    [traffic, rules] = [newTraffic, knownChangeCount === changeCount ? newRules : rules];
    showState();
  });
  return h("div.page", { onclick: handleClick },
    createHeading("Ingest", "Who sends most, in the whole cluster. Every figure is a rate a second over the last 5 to 10 seconds. Changes are audited."),
    page.errors, totals, createCard("Records by service", services), createCard("Records and requests by token", tokens),
    createCard("Rules", ruleList, actionErrors,
      createForm(() => changeRules("POST", "token-limits", { name: tokenName.value, records_per_second: rate.valueAsNumber }, rate.form),
        h("div.row", h("div.subject", createField("Token name", tokenName)), createField("Records a second; the excess is retried", rate), h("button", "Set limit"))),
      createForm(() => dropService(serviceName.value, { name: serviceName.value }, serviceName.form),
        h("div.row", h("div.subject", createField("Service name, exactly as in service.name", serviceName)), h("button", "Drop service")))));
}
