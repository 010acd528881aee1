// Polls the node's API and renders the page. All text enters the DOM as text nodes, never as markup.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const CHART_SECONDS = 60;
const MAX_ROW_COUNT = 25;
const REFUSAL_COUNT = 5;
const MAX_ENDED_ALERT_COUNT = 2;
const ALERT_TITLES = {
  congestion: "Possible jam",
  failure_flood: "Flood of failing payments",
  slots_held: "Possible slow jam",
  liquidity_held: "Liquidity held by slow payments",
};

/** The node's totals over the last `CHART_SECONDS`, as `{ seconds, totals }`. */
let samples = [];

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 }).format(value);
const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString("en-GB");

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

const createBadge = (style, text) => createElement("span", `badge ${style}`, text);
const createPeerName = (alias, nodeId) =>
  Object.assign(createElement("bdi", "", alias || nodeId.slice(0, 12)), { title: nodeId });

async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  // An scid can exceed 2^53, so it keeps its digits as a string.
  const preserveScid = (key, value, context) => (key.endsWith("scid") && value !== null ? context.source : value);
  const body = JSON.parse(await response.text(), preserveScid);
  if (response.status === 401) delete sessionStorage.token;
  if (!response.ok) throw new Error(body.message);
  return body;
}

/** Each column is `[heading, getContent, className]`. */
function renderTable(id, items, columns) {
  const header = columns.map(([heading, , className = ""]) => createElement("th", className, heading));
  const createCells = (item) =>
    columns.map(([, getContent, className = ""]) => createElement("td", className, getContent(item)));
  const rows = [header, ...items.slice(0, MAX_ROW_COUNT).map(createCells)];
  const table = getElement(id);
  table.replaceChildren(...rows.map((cells) => createElement("tr", "", ...cells)));
  if (items.length === 0) table.createCaption().append("None.");
  if (items.length > MAX_ROW_COUNT) table.createCaption().append(`The busiest ${MAX_ROW_COUNT} of ${items.length}.`);
}

const getFilter = () => getElement("filter").value.trim().toLowerCase();
const matchesFilter = (...texts) => texts.some((text) => text.toLowerCase().includes(getFilter()));
/** A filter that is an scid selects only that channel and its peer, because its digits also occur in other ids. */
const findSelectedChannel = (channels) => channels.find((channel) => channel.scid === getFilter());

function renderSummary(info, admission) {
  document.title = `${info.alias} - Sablewire`;
  getElement("alias").textContent = info.alias;
  getElement("node-id").textContent = info.node_id;
  const badges = [
    info.is_synced ? createBadge("good", `tick ${formatNumber(info.tick)}`) : createBadge("bad", "ledger unreachable"),
    createBadge("neutral", `policy ${admission.policy}`),
    admission.is_observe_only && createBadge("warning", `observe only: ${admission.observed_refusal_count} unenforced`),
    info.is_draining && createBadge("warning", "draining"),
    info.unconfirmed_channel_count > 0 && createBadge("warning", "unconfirmed channels: figures may be stale"),
    info.has_lost_data && createBadge("warning", "rebuilt after data loss"),
  ];
  getElement("badges").replaceChildren(...badges.filter(Boolean));

  const totals = [
    ["Success fees, msat", formatNumber(info.totals.success_fee_earned_msat)],
    ["Upfront fees, msat", formatNumber(info.totals.upfront_fee_earned_msat)],
    ["Settled forwards", formatNumber(info.totals.settled_forward_count)],
    ["Refused forwards", formatNumber(info.totals.refused_forward_count)],
    ["Pending HTLCs", formatNumber(info.pending_htlc_count)],
    ["Active channels", `${info.active_channel_count} of ${info.channel_count}`],
  ];
  const createTotal = ([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value));
  getElement("totals").replaceChildren(...totals.map(createTotal));
}

function createAlert(alert) {
  const title = ALERT_TITLES[alert.kind];
  const period = alert.is_active
    ? `since ${formatTime(alert.started_at_ms)}`
    : `ended ${formatTime(alert.updated_at_ms)}`;
  const peerName = createPeerName(alert.peer_alias, alert.peer);
  const heading = createElement("strong", "", `${title} on channel ${alert.scid} to `, peerName, `, ${period}`);
  const sources = alert.sources.slice(0, 3).map((source) => {
    const counts = `${source.refused_count} refused, ${source.failed_count} failed, ${source.pending_htlc_count} pending`;
    return createElement(
      "p",
      "",
      "From ",
      createPeerName(source.peer_alias, source.peer),
      ` on channel ${source.scid}: ${counts}`,
    );
  });
  return createElement("div", alert.is_active ? "alert" : "alert ended", heading, ...sources);
}

function renderAlerts(alerts) {
  const ended = alerts.filter((alert) => !alert.is_active).slice(0, MAX_ENDED_ALERT_COUNT);
  getElement("alerts").replaceChildren(...[...alerts.filter((alert) => alert.is_active), ...ended].map(createAlert));
}

/** Plots the rate of change of some totals. Each series is `[label, className, field]`. */
function renderChart(id, seriesList) {
  const endSeconds = samples.at(-1).seconds;
  const computePoints = (field) =>
    samples.slice(1).map(({ seconds, totals }, index) => ({
      x: CHART_SECONDS - (endSeconds - seconds),
      rate: Math.max(0, totals[field] - samples[index].totals[field]) / (seconds - samples[index].seconds),
    }));
  const series = seriesList.map(([label, className, field]) => ({ label, className, points: computePoints(field) }));
  const peakRate = Math.max(1, ...series.flatMap(({ points }) => points.map(({ rate }) => rate)));
  const magnitude = 10 ** Math.floor(Math.log10(peakRate));
  const maxRate = Math.ceil(peakRate / magnitude) * magnitude;

  const legend = series.map(({ label, className, points }) =>
    createElement("span", className, `${label} ${formatNumber(points.at(-1)?.rate ?? 0)}`),
  );
  const lines = series.map(({ className, points }) => {
    const coordinates = points.map(({ x, rate }) => `${x},${100 - (100 * rate) / maxRate}`);
    return createSvgElement("polyline", { class: className, points: coordinates.join(" ") });
  });
  getElement(id).replaceChildren(
    createElement("div", "axis", formatNumber(maxRate), createElement("p", "legend", ...legend)),
    createSvgElement("svg", { viewBox: `0 0 ${CHART_SECONDS} 100`, preserveAspectRatio: "none" }, ...lines),
    createElement("div", "axis", `${CHART_SECONDS} s ago`, createElement("span", "", "now")),
  );
}

function createBucketBar(buckets, field, limit) {
  const usedBuckets = buckets.filter((bucket) => bucket[field] > 0);
  const segments = usedBuckets.map((bucket) => {
    const segment = createElement("span", bucket.bucket);
    segment.style.width = `${(100 * bucket[field]) / limit}%`;
    return segment;
  });
  const title = usedBuckets.map((bucket) => `${bucket.bucket} ${formatNumber(bucket[field])}`).join(", ") || "unused";
  return Object.assign(createElement("div", "bar", ...segments), { title, role: "img", ariaLabel: title });
}

function renderChannels(channels, admission) {
  const bucketsByScid = new Map(admission.channels.map(({ scid, buckets }) => [scid, buckets]));
  const selectedChannel = findSelectedChannel(channels);
  const rows = (selectedChannel ? [selectedChannel] : channels)
    .filter((channel) => channel.state !== "closed" && matchesFilter(channel.peer_alias, channel.peer, channel.scid))
    .sort((left, right) => right.outgoing_htlc_count - left.outgoing_htlc_count)
    .map((channel) => {
      const usages = Object.entries(bucketsByScid.get(channel.scid) ?? {});
      const buckets = usages.map(([bucket, usage]) => ({ bucket, ...usage }));
      const usedMsat = buckets.reduce((sum, bucket) => sum + bucket.amount_msat, 0);
      const limitMsat = Math.min(channel.policy.max_in_flight_msat, channel.local_balance_msat + usedMsat);
      return { ...channel, buckets, usedMsat, limitMsat };
    });
  const createState = (row) => {
    if (!row.is_confirmed) return createBadge("warning", row.state === "open" ? "unconfirmed" : "closing, unconfirmed");
    if (row.state !== "open") return createBadge("warning", row.state);
    return row.is_active ? createBadge("good", "active") : createBadge("warning", "offline");
  };
  renderTable("channels", rows, [
    ["Channel", (row) => row.scid],
    ["Peer", (row) => createPeerName(row.peer_alias, row.peer)],
    ["State", createState],
    ["Slots", (row) => `${row.outgoing_htlc_count} / ${row.policy.max_htlc_count}`, "number"],
    ["", (row) => createBucketBar(row.buckets, "htlc_count", row.policy.max_htlc_count)],
    ["Liquidity, msat", (row) => `${formatNumber(row.usedMsat)} / ${formatNumber(row.limitMsat)}`, "number"],
    ["", (row) => createBucketBar(row.buckets, "amount_msat", row.limitMsat)],
  ]);
}

function renderPeers(peers, alerts, channels) {
  const selectedPeer = findSelectedChannel(channels)?.peer;
  const mainSources = alerts.filter((alert) => alert.is_active).map((alert) => alert.sources[0]?.peer);
  const countHtlcs = (peer) => peer.incoming_htlc_count + peer.outgoing_htlc_count;
  const rows = peers
    .filter((peer) => (selectedPeer ? peer.node_id === selectedPeer : matchesFilter(peer.alias, peer.node_id)))
    .sort((left, right) => countHtlcs(right) - countHtlcs(left));
  const createStanding = ({ reputation }) => {
    if (reputation.is_in_good_standing) return createBadge("good", "good");
    const hasCost = reputation.incoming_penalty_msat + reputation.incoming_risk_msat > 0;
    return hasCost ? createBadge("bad", "poor") : createBadge("neutral", "unrated");
  };
  const hasLimits = (peer) => Object.values(peer.limits).some((limit) => limit !== null);
  const createMsatColumn = (heading, field) => [heading, (peer) => formatNumber(peer.reputation[field]), "number"];
  renderTable("peers", rows, [
    ["Peer", (peer) => createPeerName(peer.alias, peer.node_id)],
    ["Standing", createStanding],
    ["", (peer) => (mainSources.includes(peer.node_id) ? createBadge("bad", "alert source") : "")],
    ["HTLCs in", (peer) => peer.incoming_htlc_count, "number"],
    createMsatColumn("Fees in, msat", "incoming_fees_msat"),
    createMsatColumn("Penalty", "incoming_penalty_msat"),
    createMsatColumn("Risk", "incoming_risk_msat"),
    ["HTLCs out", (peer) => peer.outgoing_htlc_count, "number"],
    createMsatColumn("Fees out, msat", "outgoing_fees_msat"),
    createMsatColumn("Forfeited", "outgoing_penalty_msat"),
    createMsatColumn("Locked", "outgoing_locked_msat"),
    ["Limits", (peer) => (hasLimits(peer) ? createBadge("warning", "limited") : "none")],
  ]);
}

function renderRefusals(forwards, channels) {
  const describeChannel = (scid) => {
    const channel = channels.find((candidate) => candidate.scid === scid);
    return channel ? createPeerName(channel.peer_alias, channel.peer) : (scid ?? "-");
  };
  renderTable("refusals", forwards, [
    ["Index", (forward) => forward.index],
    ["Time", (forward) => formatTime(forward.resolved_at_ms)],
    ["From", (forward) => describeChannel(forward.incoming_scid)],
    ["To", (forward) => describeChannel(forward.outgoing_scid)],
    ["Amount, msat", (forward) => formatNumber(forward.amount_msat), "number"],
    ["Rule", (forward) => createBadge("bad", forward.explanation.rule)],
    ["Reason", (forward) => forward.explanation.reason],
  ]);
}

async function refreshDashboard() {
  const refusalPath = `forwards?status=local_failed&reverse=true&limit=${REFUSAL_COUNT}`;
  const requests = ["getinfo", "channels", "peers", "admission", "alerts", refusalPath].map((path) =>
    fetchJson(`v1/${path}`),
  );
  const [info, channels, peers, admission, alerts, refusals] = await Promise.all(requests);
  const seconds = performance.now() / 1000;
  samples = [
    ...samples.filter((sample) => seconds - sample.seconds <= CHART_SECONDS),
    { seconds, totals: info.totals },
  ];

  renderSummary(info, admission);
  renderAlerts(alerts);
  renderChart("forward-chart", [
    ["settled", "settled", "settled_forward_count"],
    ["failed downstream", "failed", "failed_forward_count"],
    ["refused", "refused", "refused_forward_count"],
  ]);
  renderChart("income-chart", [
    ["success fees", "settled", "success_fee_earned_msat"],
    ["upfront fees", "upfront", "upfront_fee_earned_msat"],
  ]);
  renderChannels(channels, admission);
  renderPeers(peers, alerts, channels);
  renderRefusals(refusals.items, channels);
}

function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
  getElement("dashboard").classList.toggle("stale", Boolean(message));
}

async function pollNode() {
  if (sessionStorage.token && !document.hidden) {
    try {
      await refreshDashboard();
      showError("");
    } catch (error) {
      showError(`Cannot read from the node: ${error.message}`);
    }
  }
  getElement("login").hidden = Boolean(sessionStorage.token);
  getElement("dashboard").hidden = !sessionStorage.token || samples.length === 0;
  setTimeout(pollNode, REFRESH_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = getElement("token").value.trim();
  event.target.reset();
});
pollNode();
