// Routing and sign-in. A route holds only IDs that name no person.
import { Page, clearToken, hasToken, setToken } from "./api.js";
import { createCard, createElement as h, createField, createForm, createHeading, createInput, createNotice } from "./dom.js";
import { renderCluster } from "./cluster.js";
import { renderDrops } from "./drops.js";
import { renderErasure } from "./erasure.js";
import { renderErasureList } from "./erasure_list.js";
import { renderErasureLookup } from "./erasure_lookup.js";
import { renderExport, renderExportList } from "./exports.js";
import { renderFiling } from "./filing.js";
import { renderIngest } from "./ingest.js";
import { renderRiderServices } from "./rider_services.js";
import { renderSearch } from "./search.js";
import { renderTrace } from "./trace.js";

// Each route has a pattern, the section of the navigation and a function that returns the content.
const routes = [
  [/^#\/erasures\/new$/, "erasures", renderFiling],
  [/^#\/erasures\/lookup$/, "erasures", renderErasureLookup],
  [/^#\/erasures\/rider-services$/, "erasures", renderRiderServices],
  [/^#\/erasures\/drops$/, "erasures", renderDrops],
  [/^#\/erasures\/([\w-]+)$/, "erasures", renderErasure],
  [/^#\/search$/, "search", renderSearch],
  [/^#\/traces\/([0-9a-f]{32})$/i, "search", renderTrace],
  [/^#\/exports$/, "exports", renderExportList],
  [/^#\/exports\/([\w-]+)$/, "exports", renderExport],
  [/^#\/ingest$/, "ingest", renderIngest],
  [/^#\/cluster$/, "cluster", renderCluster],
  [/^#\/erasures$/, "erasures", renderErasureList],
  [/^(#\/?)?$/, null, renderStart],
  [/^/, null, () => createHeading("Page not found", "The address is incomplete or mistyped. A trace ID has 32 hexadecimal digits.")],
];

// Each start page has a request that needs the same scope. The search is invalid, so it reads nothing.
const startPages = [["#/erasures", "GET", "/erasures?limit=1"], ["#/search", "POST", "/query", {}], ["#/exports", "GET", "/exports?limit=1"]];

const main = document.querySelector("main");
const signOutButton = document.querySelector("#sign-out");
let currentPage;

// Opens the first page that the token allows.
function renderStart(page) {
  const heading = createHeading("Console");
  page.runAction(async () => {
    const statuses = await Promise.all(startPages.map(([, ...request]) => page.requestJSON(...request).then(() => 200, (error) => error.status)));
    if (heading.isConnected) location.replace(startPages[statuses.findIndex((status) => status !== 403)]?.[0] ?? "#/cluster");
  });
  return heading;
}

function showPage(section, render) {
  const focusedID = main.contains(document.activeElement) && document.activeElement.id;
  currentPage?.close();
  currentPage = new Page(showSignIn);
  main.replaceChildren(h("div.page", render(currentPage)));
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#/${section}` ? "page" : null;
  signOutButton.hidden = !hasToken();
  document.title = `${main.querySelector("h1").textContent} · Tombline`;
  scrollTo(0, 0);
  (document.getElementById(focusedID) ?? main.querySelector("[autofocus]") ?? main.querySelector("h1")).focus();
}

function showRoute() {
  const [pattern, section, render] = routes.find(([pattern]) => pattern.test(location.hash));
  showPage(section, (page) => render(page, pattern.exec(location.hash)[1]));
}

// message is the error of the request that was answered with 401.
function showSignIn(message) {
  const wasRefused = hasToken();
  clearToken();
  const input = createInput({ id: "token", type: "password", required: true, autofocus: true, pattern: "\\s*[!-~]+\\s*" });
  const signIn = () => {
    setToken(input.value.trim());
    showRoute();
  };
  showPage(null, () => h("div.sign-in",
    createHeading("Sign in", "This cluster needs an access token."),
    wasRefused && h("div", { role: "alert" }, createNotice("bad", "The token was refused", h("p", message))),
    createCard(null, createForm(signIn,
      createField("Token", input, ["An administrator creates one with ", h("code", "tombline token create"), ". It is kept until this tab closes."]),
      h("button.primary", "Sign in")))));
}

signOutButton.addEventListener("click", () => {
  clearToken();
  location.reload(); // Also discards the filters in memory.
});
// A page renders after its requests, too late for the browser to restore its scroll position.
history.scrollRestoration = "manual";
addEventListener("popstate", showRoute);
showRoute();
