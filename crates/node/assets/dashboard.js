// Polls the node, and holds the state of the page.

import { RANGES, createCharts } from "./chart.js";
import { RequestError, Series, fetchJson } from "./client.js";
import {
  createButton,
  createElement,
  createLegend,
  createNote,
  createPeerName,
  createSelect,
  formatCount,
  formatNumber,
  formatTime,
  getElement,
  updateChildren,
} from "./elements.js";
import * as lists from "./lists.js";
import * as panels from "./panels.js";
import { TableView } from "./table.js";

const REFRESH_INTERVAL_MS = 2000;
const REFUSAL_PAGE_LIMIT = 1000;
const BUCKET_NAMES = ["general", "protected", "congestion"];

const tables = {
  channels: new TableView(getElement("channels"), lists.CHANNEL_LIST),
  peers: new TableView(getElement("peers"), lists.PEER_LIST),
  refusals: new TableView(getElement("refusals"), lists.REFUSAL_LIST),
  alerts: new TableView(getElement("alert-history"), lists.ALERT_LIST),
};
/** The responses of the last complete refresh, and its `loadedAtMs`. */
let snapshot = null;
let series = new Series(RANGES[0]);
/** The channel of the dialog, as `{ scid, series, htlcs }`. */
let selection = null;
/** Changes only on request, so that it can be read during a jam. */
let refusals = null;
let errorMessage = "";
let isPaused = false;
/** Ends the wait for the next refresh. */
let wakePoller = () => {};

function selectRange(name) {
  const range = RANGES.find((candidate) => candidate.name === name);
  series = new Series(range);
  if (selection) selection.series = new Series(range, selection.scid);
  renderPage();
  wakePoller();
}

const createRangeSelect = () =>
  createSelect(
    "Last",
    RANGES.map((range) => range.name),
    series.range.name,
    selectRange,
  );

/** Without `previous` it loads the newest refusals, and otherwise adds older ones. */
async function loadRefusals(info, previous) {
  const query = { status: "local_failed", reverse: true, limit: REFUSAL_PAGE_LIMIT, start_index: previous?.nextIndex };
  const page = await fetchJson("forwards", query);
  refusals = {
    items: [...(previous?.items ?? []), ...page.items],
    nextIndex: page.next_index,
    totalCount: previous?.totalCount ?? info.totals.refused_forward_count,
  };
}

function renderRefusals(channelRows) {
  const { items, nextIndex, totalCount } = refusals;
  const newCount = Math.max(0, snapshot.info.totals.refused_forward_count - totalCount);
  const load = (previous) => () => runRequests(() => loadRefusals(snapshot.info, previous));
  const period = items.length > 0 && [items.at(-1), items[0]].map((item) => formatTime(item.resolved_at_ms));
  tables.refusals.setRows(
    lists.buildRefusalRows(items, channelRows),
    createNote(
      period && `${formatCount(items.length, "refusal")} from ${period.join(" to ")}, by channels and rule. `,
      `${formatNumber(newCount)} more since.`,
    ),
    createButton("Load the newest", load(null)),
    createButton("Add older ones", load(refusals), nextIndex !== null),
  );
}

function renderSelection(channelRows) {
  const [dialog, channel] = [getElement("channel"), channelRows.get(selection?.scid)];
  if (!channel) return dialog.close();
  const peerName = createPeerName(channel.peer_alias, channel.peer);
  const title = createElement("h2", { id: "channel-title" }, `Channel ${channel.scid} to `, peerName, " ");
  title.append(lists.createStateBadge(channel));
  const [summary, holders] = panels.createChannelDetails(channel, selection.htlcs, channelRows, snapshot);
  updateChildren(
    dialog,
    createElement(
      "div",
      { class: "toolbar" },
      title,
      createButton("Close", () => dialog.close()),
    ),
    createElement("p", { class: "alert", hidden: !errorMessage && "" }, errorMessage),
    summary,
    createElement("div", { class: "toolbar" }, createElement("h3", {}, "Forwards to it"), createRangeSelect()),
    createCharts(selection.series),
    holders,
  );
  if (!dialog.open) dialog.showModal();
}

function renderPage() {
  const ageText = snapshot ? ` The figures are from ${formatTime(snapshot.loadedAtMs)}.` : "";
  const retryText = sessionStorage.token && !isPaused ? " This page keeps trying." : "";
  updateChildren(getElement("error"), errorMessage + ageText + retryText);
  getElement("error").hidden = !errorMessage;
  getElement("login").hidden = Boolean(sessionStorage.token);
  getElement("navigation").hidden = !sessionStorage.token;
  getElement("dashboard").hidden = !snapshot;
  getElement("dashboard").classList.toggle("stale", Boolean(errorMessage));
  updateChildren(getElement("badges"), snapshot && !errorMessage && panels.createStatusBadges(snapshot));
  if (!snapshot) return getElement("channel").close();

  const [{ info, alerts }, channelRows] = [snapshot, lists.buildChannelRows(snapshot)];
  const hasAlert = alerts.some((alert) => alert.is_active);
  document.title = `${hasAlert ? "Alert: " : ""}${info.alias} - Sablewire`;
  updateChildren(getElement("alias"), info.alias);
  updateChildren(getElement("identity"), createNote(`Version ${info.version}. Node id ${info.node_id}`));
  updateChildren(getElement("alerts"), panels.createAlertCards(alerts, channelRows));
  updateChildren(getElement("totals"), panels.createTotals(snapshot));
  updateChildren(
    getElement("traffic"),
    createElement("div", { class: "toolbar" }, createElement("h2", {}, "Traffic"), createRangeSelect()),
    createCharts(series),
  );
  tables.channels.setRows(
    [...channelRows.values()],
    createNote(`Amounts in msat. Settled and income are of the outgoing forwards of the last ${snapshot.rangeName}.`),
    createLegend(BUCKET_NAMES.map((name) => [name, name])),
  );
  tables.peers.setRows(
    lists.buildPeerRows(snapshot),
    createNote("Amounts in msat. Fees are reputation, which decays."),
  );
  tables.alerts.setRows(alerts);
  renderRefusals(channelRows);
  renderSelection(channelRows);
}

async function loadSnapshot() {
  const [current, selected] = [series, selection];
  const loadFees = async () => {
    await current.refresh();
    return fetchJson("fees", { start_ms: current.intervals[0].start_ms });
  };
  const requests = ["getinfo", "channels", "peers", "admission", "alerts"].map((path) => fetchJson(path));
  const [info, channels, peers, admission, alerts, fees] = await Promise.all([...requests, loadFees()]);
  // An empty list has nothing that could be replaced while it is read.
  if (!refusals?.items.length && refusals?.totalCount !== info.totals.refused_forward_count) await loadRefusals(info);
  if (channels.some((channel) => channel.scid === selected?.scid)) {
    [selected.htlcs] = await Promise.all([fetchJson("htlcs", { scid: selected.scid }), selected.series.refresh()]);
  }
  if (!sessionStorage.token) return;
  snapshot = { info, channels, peers, admission, alerts, fees, rangeName: current.range.name, loadedAtMs: Date.now() };
}

function forgetToken() {
  delete sessionStorage.token;
  [snapshot, series] = [null, new Series(series.range)];
}

async function runRequests(load) {
  try {
    await load();
    errorMessage = "";
  } catch (error) {
    if (!(error instanceof RequestError)) reportError(error);
    if (error.isTokenInvalid) forgetToken();
    errorMessage = error.message;
  }
  renderPage();
  if (!sessionStorage.token) getElement("token").focus();
}

async function pollNode() {
  for (let isRequested = true; ;) {
    const request = new Promise((resolve) => (wakePoller = () => resolve(true)));
    if (sessionStorage.token && !document.hidden && (isRequested || !isPaused)) await runRequests(loadSnapshot);
    isRequested = await Promise.race([request, new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS))]);
  }
}

/** The fragment `#channel-SCID` opens the dialog, so a channel has a link and the browser's history closes it. */
function followLocation() {
  const scid = location.hash.match(/^#channel-(\d+)$/)?.[1];
  if (scid === selection?.scid) return;
  selection = scid ? { scid, series: new Series(series.range, scid), htlcs: null } : null;
  renderPage();
  wakePoller();
}

addEventListener("hashchange", followLocation);
document.addEventListener("visibilitychange", () => isPaused || wakePoller());
document.addEventListener("click", (event) => {
  const link = event.target.closest('a[href^="#channel-"]');
  if (!link || event.ctrlKey || event.metaKey) return;
  // A navigation would move the focus, which the dialog must return to the link.
  event.preventDefault();
  history.pushState(null, "", link.hash);
  followLocation();
});
getElement("channel").addEventListener("close", () => {
  if (selection) history.replaceState(null, "", location.pathname);
  selection = null;
});
getElement("pause").addEventListener("click", (event) => {
  isPaused = !isPaused;
  event.target.ariaPressed = isPaused;
  if (!isPaused) wakePoller();
});
getElement("disconnect").addEventListener("click", () => runRequests(forgetToken));
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  event.target.reset();
  if (/^[0-9a-f]{64}$/.test(token)) {
    sessionStorage.token = token;
    return wakePoller();
  }
  errorMessage = "That is not a token. A token has 64 hexadecimal digits.";
  renderPage();
});
followLocation();
renderPage();
if (!sessionStorage.token) getElement("token").focus();
pollNode();
