// The node's summary, the active alerts, and the details of one channel.

import { sumFees } from "./chart.js";
import {
  createBadge,
  createElement,
  createFigures,
  createNote,
  createPeerName,
  formatCount,
  formatNumber,
  formatShare,
  formatTime,
  sumValues,
} from "./elements.js";
import {
  ALERT_TITLES,
  CHANNEL_COLUMN,
  createChannelLink,
  createLiquidityUsage,
  createPeerColumn,
  createSlotUsage,
  createSuccessColumn,
} from "./lists.js";
import { createNumberColumn, createTable } from "./table.js";

const MAX_ALERT_CARD_COUNT = 3;
const MAX_CARD_SOURCE_COUNT = 3;

export function createStatusBadges({ info, admission }) {
  return [
    info.is_synced ? createBadge("good", `tick ${formatNumber(info.tick)}`) : createBadge("bad", "ledger unreachable"),
    createBadge("neutral", `policy ${admission.policy}`),
    admission.is_observe_only && createBadge("warning", `observe only: ${admission.observed_refusal_count} unenforced`),
    info.is_draining && createBadge("warning", "draining"),
    info.unconfirmed_channel_count > 0 &&
      createBadge(
        "warning",
        `${formatCount(info.unconfirmed_channel_count, "unconfirmed channel")}: balances may be stale`,
      ),
    info.has_lost_data && createBadge("warning", "rebuilt after data loss"),
    info.pending_late_settle_msat > 0 &&
      createBadge("warning", `owes ${formatNumber(info.pending_late_settle_msat)} msat in late settles`),
    info.standby && createBadge(info.standby.warning ? "warning" : "good", info.standby.warning ?? "standby in sync"),
  ];
}

export function createTotals({ info, channels }) {
  const unclosed = channels.filter((channel) => channel.state !== "closed");
  const formatSum = (field) => formatNumber(sumValues(unclosed, (channel) => channel[field]));
  const offlineCount = unclosed.filter((channel) => channel.state === "open" && !channel.is_active).length;
  const { success_fee_earned_msat: successMsat, upfront_fee_earned_msat: upfrontMsat } = info.totals;
  return createFigures([
    ["Local balance, msat", formatSum("local_balance_msat"), `of a capacity of ${formatSum("capacity_msat")}`],
    ["Remote balance, msat", formatSum("remote_balance_msat"), "what the node can receive"],
    ["In flight, msat", formatSum("in_flight_msat"), formatCount(info.pending_htlc_count, "pending HTLC")],
    ["Ledger account, msat", info.is_synced ? formatNumber(info.account.balance_msat) : "unknown", "outside channels"],
    ["Lifetime income, msat", formatNumber(successMsat + upfrontMsat), `${formatNumber(upfrontMsat)} of it upfront`],
    ["Active channels", `${info.active_channel_count} of ${info.channel_count}`, `${offlineCount} offline`],
  ]);
}

/** The columns for rows with `pending_htlc_count` and `pending_msat` on the outgoing `channel`. */
const listHolderColumns = (channel) => [
  createPeerColumn("From"),
  CHANNEL_COLUMN,
  ...[
    ["Slots held", "pending_htlc_count", channel.policy.max_htlc_count],
    ["Liquidity held", "pending_msat", channel.liquidityMsat],
  ].map(([heading, field, limit]) =>
    createNumberColumn(
      heading,
      (row) => row[field],
      // The two come from separate requests, so the part can exceed the whole.
      (row) => `${formatNumber(row[field])} (${formatShare(row[field], Math.max(limit, row[field], 1))})`,
    ),
  ),
];

function createAlertCard(alert, channel, maxSourceCount) {
  const mainSources = alert.sources.filter((source) => source.peer === alert.sources[0].peer);
  const sumMain = (getValue) => sumValues(mainSources, getValue);
  const describeSuccess = (settledCount, forwardCount) => [
    formatShare(settledCount, forwardCount),
    `${formatNumber(settledCount)} of ${formatCount(forwardCount, "forward")}`,
  ];
  const otherCounts = ["settled_count", "forward_count"].map((field) => alert[field] - sumMain((row) => row[field]));
  const upfrontMsat = sumMain((source) => source.upfront_fee_msat);
  const figures = createFigures([
    ["Settled since then", ...describeSuccess(alert.settled_count, alert.forward_count)],
    ["Settled for other peers", ...describeSuccess(...otherCounts)],
    ["Paid by the main source, msat", formatNumber(sumMain(sumFees)), `${formatNumber(upfrontMsat)} of it upfront`],
    ["Slots in use", createSlotUsage(channel)],
    ["Liquidity in use, msat", createLiquidityUsage(channel)],
  ]);
  const columns = [
    ...listHolderColumns(channel),
    createNumberColumn("Refused", (row) => row.refused_count),
    createNumberColumn("Failed", (row) => row.failed_count),
    createSuccessColumn("Settled"),
    createNumberColumn("Paid", sumFees),
  ];
  const heading = [
    `${ALERT_TITLES[alert.kind]} on `,
    createChannelLink(alert.scid, `channel ${alert.scid}`),
    " to ",
    createPeerName(alert.peer_alias, alert.peer),
    `, since ${formatTime(alert.started_at_ms)}`,
  ];
  if (alert.kind === "depleted") {
    const command = createElement("code", {}, `sablewire rebalance FROM_SCID ${alert.scid} AMOUNT_MSAT`);
    const note = createNote(`It has refused ${formatCount(alert.refused_count, "forward")}. To refill it: `, command);
    return createElement("article", { class: "alert" }, createElement("h2", {}, heading), note);
  }
  return createElement(
    "article",
    { class: "alert" },
    createElement("h2", {}, heading),
    createElement("dl", { class: "figures" }, figures),
    createTable(columns, alert.sources.slice(0, maxSourceCount)),
    mainSources.length > 0 &&
      createNote(
        "The main source comes first, and may only relay the attack. To limit it: ",
        createElement("code", {}, `sablewire limitpeer ${mainSources[0].peer} --max-incoming-htlc-count 5`),
      ),
  );
}

export function createAlertCards(alerts, channelRows) {
  const active = alerts.filter((alert) => alert.is_active && channelRows.has(alert.scid));
  const hiddenCount = active.length - MAX_ALERT_CARD_COUNT;
  return [
    ...active
      .slice(0, MAX_ALERT_CARD_COUNT)
      .map((alert) => createAlertCard(alert, channelRows.get(alert.scid), MAX_CARD_SOURCE_COUNT)),
    hiddenCount > 0 && createElement("a", { href: "#alert-history" }, formatCount(hiddenCount, "more active alert")),
  ];
}

/** Groups the outgoing HTLCs that hold a slot by their incoming channel, with the most first. */
function createHolderTable(channel, htlcs, channelRows, info) {
  const pending = htlcs.filter((htlc) => !htlc.is_incoming && htlc.state === "pending");
  if (pending.length === 0) return createNote("No outgoing HTLC is pending.");
  const rows = [...Map.groupBy(pending, (htlc) => htlc.linked_scid)].map(([scid, group]) => ({
    ...(channelRows.get(scid) ?? { scid: channel.scid, peer: info.node_id, peer_alias: "this node" }),
    pending_htlc_count: group.length,
    pending_msat: sumValues(group, (htlc) => htlc.amount_msat),
    ageMs: Math.max(...group.map((htlc) => htlc.age_ms)),
  }));
  rows.sort((left, right) => right.pending_htlc_count - left.pending_htlc_count);
  return createTable([...listHolderColumns(channel), createNumberColumn("Oldest, s", (row) => row.ageMs / 1000)], rows);
}

/** Returns the parts before and after the charts. `htlcs` is null while they load. */
export function createChannelDetails(channel, htlcs, channelRows, { info, alerts }) {
  const { policy } = channel;
  const figures = createFigures([
    ["Local balance, msat", formatNumber(channel.local_balance_msat)],
    ["Remote balance, msat", formatNumber(channel.remote_balance_msat)],
    ["Capacity, msat", formatNumber(channel.capacity_msat)],
    ["Slots in use", createSlotUsage(channel)],
    ["Liquidity in use, msat", createLiquidityUsage(channel)],
    ["Fee", `${formatNumber(policy.fee_rate_ppm)} ppm`, `plus ${formatNumber(policy.base_fee_msat)} msat`],
  ]);
  const cards = alerts
    .filter((alert) => alert.is_active && alert.scid === channel.scid)
    .map((alert) => createAlertCard(alert, channel, Infinity));
  return [
    createElement(
      "div",
      { class: "stack" },
      createNote("Node id ", createElement("code", {}, channel.peer)),
      createElement("dl", { class: "figures" }, figures),
    ),
    createElement(
      "div",
      { class: "stack" },
      createElement("h3", {}, "Who holds its slots and liquidity"),
      htlcs ? createHolderTable(channel, htlcs, channelRows, info) : createNote("Loading."),
      cards,
    ),
  ];
}
