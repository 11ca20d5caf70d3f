// The searches of this tab. Their filters can name a person, so they stay in memory, and an
// entry of the browser's history holds only a random ID. No record is kept.
import { convertFormState, createFormState } from "./selection.js";

const searchesByID = new Map();
let lastSearch;
let isSearchShown = false;

// The router imports this module, so its listener, which replaces the page, runs after this one.
addEventListener("popstate", () => {
  if (isSearchShown && lastSearch) lastSearch.scrollY = scrollY;
  isSearchShown = false;
});

const createDefaultForm = () => ({ ...createFormState(), groupKey: "", order: "newest", hasPercentiles: false });

// A search fixes its relative time range, so that returning to it shows the same records.
// rowCount, openRowIndexes and scrollY follow what the user does with it.
function createSearch(form) {
  // A count reads the pages of a second that its range covers in part.
  const now = Math.ceil(Date.now() / 1000) * 1000;
  const selection = convertFormState(form, now);
  const search = { id: Math.random(), form, selection, rowCount: 0, openRowIndexes: new Set(), scrollY: 0 };
  searchesByID.set(search.id, search);
  return search;
}

// Returns the search of the current history entry. An entry without one repeats the last form.
export function getCurrentSearch() {
  lastSearch = searchesByID.get(history.state?.searchID) ?? createSearch(lastSearch?.form ?? createDefaultForm());
  history.replaceState({ searchID: lastSearch.id }, "");
  isSearchShown = true;
  return lastSearch;
}

function navigateToSearch(search) {
  history.pushState({ searchID: search?.id }, "", "#/search");
  dispatchEvent(new PopStateEvent("popstate"));
}

// Shows a new search in a new history entry. form overrides members of the default form.
export const startSearch = (form) => navigateToSearch(createSearch({ ...createDefaultForm(), ...form }));

// Returns a function that shows the search from which the current history entry was first opened.
export function bindReturnToSearch() {
  const search = searchesByID.get(history.state?.originSearchID) ?? lastSearch;
  history.replaceState({ originSearchID: search?.id }, "");
  return () => navigateToSearch(search);
}

// ids maps trace_id and optionally span_id to its value.
export function searchLogs(ids) {
  startSearch({ signal: "logs", range: "any", order: "oldest", filters: Object.entries(ids).map(([key, value]) => ({ key, op: "eq", value })) });
}

export function clearSearch() {
  searchesByID.clear();
  lastSearch = undefined;
}
