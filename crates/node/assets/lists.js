// The columns, filters and rows of the four lists.

import { countForwards, sumFees } from "./chart.js";
import {
  createBadge,
  createBar,
  createElement,
  createNote,
  createPeerName,
  formatNumber,
  formatShare,
  formatTime,
  sumValues,
} from "./elements.js";
import { createNumberColumn } from "./table.js";

export const ALERT_TITLES = {
  congestion: "Possible jam",
  failure_flood: "Flood of failing payments",
  slots_held: "Possible slow jam",
  depleted: "No balance left",
  liquidity_held: "Liquidity held by slow payments",
};
const STATE_STYLES = { active: "good", "under alert": "bad", closed: "neutral" };
const STANDING_STYLES = { good: "good", poor: "bad", unrated: "neutral" };
/** Below this share of the capacity, a side of a channel counts as depleted. */
const DEPLETED_SHARE = 0.1;

export const createChannelLink = (scid, text = scid) =>
  createElement("a", { href: `#channel-${scid}`, "aria-label": text === scid && `Channel ${scid}` }, text);
const describePeerOf = (item) => createPeerName(item.peer_alias, item.peer);
export const createPeerColumn = (heading, getItem = (row) => row) => ({
  heading,
  getValue: (row) => getItem(row)?.peer_alias ?? "",
  createContent: (row) => (getItem(row) ? describePeerOf(getItem(row)) : "unknown"),
  className: "name",
});
export const CHANNEL_COLUMN = {
  heading: "Channel",
  getValue: (row) => row.scid,
  createContent: (row) => createChannelLink(row.scid),
};

const listSearchTerms = (...items) => ({
  aliases: items.map((item) => item.peer_alias),
  scids: items.map((item) => item.scid),
  nodeIds: items.map((item) => item.peer),
});

/** An offline channel is also unconfirmed after a start, so the connection decides between the two. */
function describeState(channel, isConnected, hasAlert) {
  if (channel.state === "closed") return "closed";
  if (channel.state === "closing") return channel.is_confirmed ? "closing" : "closing, unconfirmed";
  if (channel.is_active) return hasAlert ? "under alert" : "active";
  return isConnected && !channel.is_confirmed ? "unconfirmed" : "offline";
}

/** Returns the channels by scid, each with its bucket usage, state and recent forwards. */
export function buildChannelRows({ channels, peers, admission, alerts, fees }) {
  const bucketsByScid = new Map(admission.channels.map(({ scid, buckets }) => [scid, Object.entries(buckets)]));
  const totalsByScid = new Map(fees.channels.map(({ scid, outgoing }) => [scid, outgoing]));
  const connectedIds = new Set(peers.filter((peer) => peer.is_connected).map((peer) => peer.node_id));
  const alertedScids = new Set(alerts.filter((alert) => alert.is_active).map((alert) => alert.scid));
  const buildRow = (channel) => {
    const [buckets, totals] = [bucketsByScid.get(channel.scid) ?? [], totalsByScid.get(channel.scid)];
    const heldMsat = sumValues(buckets, ([, usage]) => usage.amount_msat);
    return {
      ...channel,
      buckets,
      heldMsat,
      liquidityMsat: Math.min(channel.policy.max_in_flight_msat, channel.local_balance_msat + heldMsat),
      hasAlert: alertedScids.has(channel.scid),
      stateName: describeState(channel, connectedIds.has(channel.peer), alertedScids.has(channel.scid)),
      settledCount: totals?.settled_count ?? 0,
      forwardCount: totals ? countForwards(totals) : 0,
      incomeMsat: totals ? sumFees(totals) : 0,
    };
  };
  return new Map(channels.map((channel) => [channel.scid, buildRow(channel)]));
}

export const createStateBadge = (row) => createBadge(STATE_STYLES[row.stateName] ?? "warning", row.stateName);
const createBucketBar = (row, field, limit) =>
  createBar(
    row.buckets.map(([bucket, usage]) => [bucket, usage[field]]),
    limit,
  );
export const createSlotUsage = (row) => [
  `${row.outgoing_htlc_count} / ${row.policy.max_htlc_count}`,
  createBucketBar(row, "htlc_count", row.policy.max_htlc_count),
];
export const createLiquidityUsage = (row) => [
  formatNumber(row.heldMsat),
  createBucketBar(row, "amount_msat", row.liquidityMsat),
];
const createBalance = (row) => [
  formatNumber(row.local_balance_msat),
  createBar([["local", row.local_balance_msat]], row.capacity_msat),
];

const isUnclosed = (row) => row.state !== "closed";
export const CHANNEL_LIST = {
  title: "Channels",
  sortHeading: "Slots out",
  getKey: (row) => row.scid,
  getSearchTerms: listSearchTerms,
  filters: {
    "not closed": isUnclosed,
    "under alert": (row) => row.hasAlert,
    offline: (row) => row.state === "open" && !row.is_active,
    "low local balance": (row) => isUnclosed(row) && row.local_balance_msat < DEPLETED_SHARE * row.capacity_msat,
    "low remote balance": (row) => isUnclosed(row) && row.remote_balance_msat < DEPLETED_SHARE * row.capacity_msat,
    closing: (row) => row.state === "closing",
    closed: (row) => row.state === "closed",
  },
  columns: [
    createPeerColumn("Peer"),
    CHANNEL_COLUMN,
    { heading: "State", getValue: (row) => row.stateName, createContent: createStateBadge },
    createNumberColumn("Capacity", (row) => row.capacity_msat),
    createNumberColumn("Local balance", (row) => row.local_balance_msat, createBalance),
    createNumberColumn("Remote balance", (row) => row.remote_balance_msat),
    createNumberColumn("Slots out", (row) => row.outgoing_htlc_count, createSlotUsage),
    createNumberColumn("Held out", (row) => row.heldMsat, createLiquidityUsage),
    createNumberColumn(
      "Settled",
      (row) => (row.forwardCount > 0 ? row.settledCount / row.forwardCount : 2),
      (row) => formatShare(row.settledCount, row.forwardCount),
    ),
    createNumberColumn("Income", (row) => row.incomeMsat),
  ],
};

export function buildPeerRows({ peers, alerts, channels }) {
  const attacks = alerts.filter((alert) => alert.is_active && alert.kind !== "depleted");
  const mainSources = new Set(attacks.map((alert) => alert.sources[0]?.peer));
  const channelsByPeer = Map.groupBy(channels, (channel) => channel.peer);
  const sumReputation = ({ reputation }) => reputation.incoming_fees_msat + reputation.outgoing_fees_msat;
  // This order breaks the ties of every column.
  return peers
    .toSorted((left, right) => sumReputation(right) - sumReputation(left))
    .map((peer) => {
      const hasCost = peer.reputation.incoming_penalty_msat + peer.reputation.incoming_risk_msat > 0;
      const standing = hasCost ? "poor" : "unrated";
      return {
        ...peer,
        peer: peer.node_id,
        peer_alias: peer.alias,
        scids: (channelsByPeer.get(peer.node_id) ?? []).map((channel) => channel.scid),
        standing: peer.reputation.is_in_good_standing ? "good" : standing,
        isMainSource: mainSources.has(peer.node_id),
        hasLimits: Object.values(peer.limits).some((limit) => limit !== null),
      };
    });
}

const createPeerBadges = (row) => [
  createBadge(STANDING_STYLES[row.standing], row.standing),
  row.isMainSource && createBadge("bad", "alert source"),
  row.hasLimits && createBadge("warning", "limited"),
  !row.is_connected && createBadge("warning", "disconnected"),
];
const createReputationColumn = (heading, field) => createNumberColumn(heading, (row) => row.reputation[field]);

export const PEER_LIST = {
  title: "Peers",
  sortHeading: "HTLCs in",
  getKey: (row) => row.node_id,
  getSearchTerms: (row) => ({ aliases: [row.alias], scids: row.scids, nodeIds: [row.node_id] }),
  filters: {
    all: () => true,
    "alert sources": (row) => row.isMainSource,
    "poor standing": (row) => row.standing === "poor",
    limited: (row) => row.hasLimits,
    disconnected: (row) => !row.is_connected,
  },
  columns: [
    createPeerColumn("Peer"),
    { heading: "Standing", getValue: (row) => row.standing, createContent: createPeerBadges },
    createNumberColumn("HTLCs in", (row) => row.incoming_htlc_count),
    createNumberColumn("Pending in", (row) => row.incoming_pending_msat),
    createReputationColumn("Fees in", "incoming_fees_msat"),
    createReputationColumn("Penalty", "incoming_penalty_msat"),
    createReputationColumn("Risk", "incoming_risk_msat"),
    createNumberColumn("HTLCs out", (row) => row.outgoing_htlc_count),
    createReputationColumn("Fees out", "outgoing_fees_msat"),
    createReputationColumn("Forfeited", "outgoing_penalty_msat"),
    createReputationColumn("Locked", "outgoing_locked_msat"),
  ],
};

/** Groups the refusals by their channels and rule. Each row is the newest of its group. */
export function buildRefusalRows(forwards, channelRows) {
  const getKey = (forward) => [forward.incoming_scid, forward.outgoing_scid, forward.explanation.rule].join();
  return [...Map.groupBy(forwards, getKey)].map(([key, group]) => ({
    ...group[0],
    key,
    count: group.length,
    incoming: channelRows.get(group[0].incoming_scid),
    outgoing: channelRows.get(group[0].outgoing_scid),
  }));
}

export const REFUSAL_LIST = {
  title: "Refusals",
  sortHeading: "Count",
  getKey: (row) => row.key,
  getSearchTerms: (row) => listSearchTerms(...[row.incoming, row.outgoing].filter(Boolean)),
  filters: { all: () => true, endorsed: (row) => row.is_endorsed },
  columns: [
    createPeerColumn("From", (row) => row.incoming),
    createPeerColumn("To", (row) => row.outgoing),
    createNumberColumn("Count", (row) => row.count),
    {
      heading: "Rule",
      getValue: (row) => row.explanation.rule,
      createContent: (row) => createBadge("bad", row.explanation.rule),
    },
    createNumberColumn(
      "Newest",
      (row) => row.index,
      (row) => [formatTime(row.resolved_at_ms), createNote(`index ${row.index}`)],
    ),
    createNumberColumn("Amount", (row) => row.amount_msat),
    {
      heading: "Reason",
      getValue: (row) => row.explanation.reason,
      createContent: (row) => [row.explanation.reason, createNote(`Admitted with: ${row.explanation.remedy}`)],
      className: "text",
    },
  ],
};

export const createSuccessColumn = (heading) =>
  createNumberColumn(
    heading,
    (row) => row.settled_count / Math.max(row.forward_count, 1),
    (row) => formatShare(row.settled_count, row.forward_count),
  );

export const ALERT_LIST = {
  title: "Alerts",
  sortHeading: "Start",
  getKey: (row) => `${row.scid} ${row.started_at_ms}`,
  getSearchTerms: (row) => listSearchTerms(row, ...row.sources),
  filters: { all: () => true, active: (row) => row.is_active, ended: (row) => !row.is_active },
  columns: [
    createPeerColumn("To"),
    CHANNEL_COLUMN,
    { heading: "Kind", getValue: (row) => ALERT_TITLES[row.kind] },
    createNumberColumn(
      "Start",
      (row) => row.started_at_ms,
      (row) => formatTime(row.started_at_ms),
    ),
    createNumberColumn(
      "End",
      (row) => row.updated_at_ms,
      (row) => (row.is_active ? createBadge("bad", "active") : formatTime(row.updated_at_ms)),
    ),
    createPeerColumn("Main source", (row) => row.sources[0]),
    createNumberColumn("It has paid", (row) => (row.sources[0] ? sumFees(row.sources[0]) : 0)),
    createNumberColumn("Refused", (row) => row.refused_count),
    createSuccessColumn("Settled"),
  ],
};
