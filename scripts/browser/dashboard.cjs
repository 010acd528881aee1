// Checks the dashboard of a hub with 300 channels against its API, before and during a slow jam and an outage.

const assert = require("node:assert/strict");
const { randomInt } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const { waitUntil } = require("./network.cjs");
const { DESKTOP, PHONE, checkLayout, openPage, tabTo } = require("./pages.cjs");

const MARKUP_ALIAS = "<img src=x onerror=alert(1)>";
const LONG_ALIAS = "international-settlement-and-remittance-cooperative-of-zurich-01";
const SHOP_COUNT = 34;
const CHANNELS_PER_SHOP = 8;
const CHANNEL_COUNT = 300;
/** So many held slots keep the alert active without further traffic. */
const MIN_HELD_COUNT = 150;
/** Fills the charts of a screenshot. */
const SCREENSHOT_PHASE_MS = 55_000;

const formatNumber = (value) => value.toLocaleString("en-US");
const listColumn = (page, section, heading, selector = "") =>
  page.locator(`${section} td[data-label="${heading}"] ${selector}`).allTextContents();
const waitForText = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const waitForRefresh = async (page) => {
  for (let count = 0; count < 2; count++) await page.waitForResponse(/v1\/getinfo/);
};

async function startHub(workspace) {
  const shopAliases = Array.from({ length: SHOP_COUNT }, (_, index) => `shop-${index + 1}`);
  const aliases = ["routing-hub", "wallet-provider", "exchange", "merchant", "mallory", MARKUP_ALIAS, LONG_ALIAS];
  const { ledger, nodes } = await workspace.startNetwork([...aliases, "big-merchant", ...shopAliases]);
  const [hub, wallet, exchange, merchant, mallory, ...others] = nodes;
  const peers = [wallet, exchange, merchant, mallory];
  while (peers.length < CHANNEL_COUNT) peers.push(others[peers.length % others.length]);
  const openChannel = (peer, index) => {
    const capacityMsat = index < 4 ? 4e9 : (1 + ((index * 37) % 50)) * 1e8;
    const pushMsat = index < 4 ? capacityMsat / 2 : (capacityMsat / 20) * (1 + (index % 19));
    return hub.callApi("channels", { peer: peer.id, capacity_msat: capacityMsat, push_msat: pushMsat });
  };
  const channels = await Promise.all(peers.map(openChannel));
  await waitUntil(async () => (await hub.callApi("getinfo")).active_channel_count === CHANNEL_COUNT);
  for (const sender of [wallet, exchange]) {
    await waitUntil(async () => (await sender.sendPayment(hub, merchant, 1000)).status === "settled");
  }
  return { ledger, hub, wallet, exchange, merchant, mallory, shops: others.slice(3), scid: channels[2].scid };
}

/** Sends honest payments, and `jamCount` holds with each, until `isDone`. */
async function sendTraffic({ hub, wallet, exchange, merchant, mallory }, jamCount, isDone) {
  do {
    const senders = [wallet, exchange, wallet].slice(0, randomInt(2, 4));
    const payments = senders.map((sender) => sender.sendPayment(hub, merchant, randomInt(1e5, 2e6)));
    const sendJam = () => mallory.sendPayment(hub, merchant, 2e6, { duration_ms: 200_000, action: "fail" });
    await Promise.all([sleep(300), ...payments, ...Array.from({ length: jamCount }, sendJam)]);
  } while (!(await isDone()));
}

async function checkLogin(page, hub) {
  for (const [token, selector, text] of [
    ["not a token", "#error", "That is not a token"],
    ["0".repeat(64), "#error", "The node does not accept this token"],
    [` ${hub.readToken("readonly")} `, "#totals", `${CHANNEL_COUNT} of ${CHANNEL_COUNT}`],
  ]) {
    await waitUntil(() => page.evaluate(() => document.activeElement.id === "token"));
    await page.keyboard.insertText(token);
    await page.keyboard.press("Enter");
    await waitForText(page, selector, text);
  }
  assert.ok(await page.locator("#error").isHidden());
}

async function checkChannelTable(page, { hub, shops }) {
  const listAliases = (section = "#channels") => listColumn(page, section, "Peer", "bdi");
  const channels = await hub.callApi("channels");
  const sumField = (field) => formatNumber(channels.reduce((sum, channel) => sum + channel[field], 0));
  await waitForText(page, "#totals", `${sumField("local_balance_msat")}of a capacity of ${sumField("capacity_msat")}`);

  const capacities = channels.map((channel) => channel.capacity_msat).sort((left, right) => right - left);
  await tabTo(page, page.locator("#channels th button", { hasText: "Capacity" }));
  await page.keyboard.press("Enter");
  await tabTo(page, page.locator("#channels").getByRole("button", { name: "Next" }));
  for (const start of [0, 10, 20]) {
    assert.deepEqual(
      await listColumn(page, "#channels", "Capacity"),
      capacities.slice(start, start + 10).map(formatNumber),
    );
    if (start === 0) await waitForRefresh(page);
    await page.keyboard.press("Enter");
  }
  await page.setViewportSize(PHONE);
  await page.locator("#channels").getByRole("button", { name: "Descending" }).press("Enter");
  assert.equal((await listColumn(page, "#channels", "Capacity"))[0], formatNumber(capacities.at(-1)));
  await page.locator("#channels").getByLabel("Sort by").selectOption("Slots out");
  await page.setViewportSize(DESKTOP);

  await page.fill("#peers input", "MERCHANT ");
  assert.deepEqual(await listAliases("#peers"), ["merchant", "big-merchant"]);
  await page.fill("#peers input", "<img");
  assert.deepEqual([await listAliases("#peers"), await page.locator("img").count()], [[MARKUP_ALIAS], 0]);
  await page.fill("#peers input", "zurich");
  assert.deepEqual(await page.locator("#peers bdi").allInnerTexts(), [LONG_ALIAS]);
  // These digits also occur in other channels' numbers, in node ids and in aliases.
  await page.fill("#channels input", "12");
  assert.equal((await listColumn(page, "#channels", "Channel"))[0], "12");
  await page.fill("#channels input", "");

  shops[0].process.kill("SIGKILL");
  await page.locator("#channels").getByLabel("Show").selectOption("offline");
  await waitUntil(async () => (await listAliases()).join() === Array(CHANNELS_PER_SHOP).fill(shops[0].alias).join());
  await page.locator("#channels").getByLabel("Show").selectOption("not closed");
}

async function checkJam(page, network, screenshotDirectory) {
  const { hub, scid } = network;
  const endMs = Date.now() + (screenshotDirectory ? SCREENSHOT_PHASE_MS : 0);
  const isShown = async () =>
    (await hub.callApi(`htlcs?scid=${scid}`)).length >= MIN_HELD_COUNT &&
    (await page.locator("#alerts article").count()) > 0 &&
    (await page.locator("#refusals tbody tr").count()) > 0;
  await sendTraffic(network, screenshotDirectory ? 12 : 40, async () => Date.now() > endMs && (await isShown()));
  const readRefusals = () => page.locator("#refusals tbody").textContent();
  const refusals = await readRefusals();
  await sendTraffic(network, 5, async () => true);
  await waitForRefresh(page);
  assert.equal(await readRefusals(), refusals);
  await page.getByRole("button", { name: "Load the newest" }).press("Enter");
  await waitUntil(async () => (await readRefusals()) !== refusals);

  const alert = (await hub.callApi("alerts")).find((candidate) => candidate.kind !== "failure_flood");
  const [source] = alert.sources;
  assert.equal(source.peer_alias, "mallory");
  const otherCounts = ["settled_count", "forward_count"].map((field) => formatNumber(alert[field] - source[field]));
  for (const text of [
    `on channel ${scid} to merchant`,
    `${formatNumber(alert.settled_count)} of ${formatNumber(alert.forward_count)} forwards`,
    `${otherCounts.join(" of ")} forwards`,
    `Paid by the main source, msat${formatNumber(source.upfront_fee_msat + source.success_fee_msat)}`,
  ]) {
    await waitForText(page, "#alerts", text);
  }
  await checkLayout(page, "dashboard-search");
  await page.fill("#peers input", "");
  await page.evaluate(() => (document.activeElement.blur(), scrollTo(0, 0)));
  if (screenshotDirectory) await checkLayout(page, "dashboard", screenshotDirectory);

  const link = page.locator("#channels").getByRole("link", { name: `Channel ${scid}`, exact: true });
  await link.press("Enter");
  await waitForText(page, "dialog .stack > table", "mallory");
  assert.match((await listColumn(page, "dialog", "Slots held"))[0], new RegExp(`^${source.pending_htlc_count} `));
  await waitForText(page, "dialog .legend", "refused");
  await checkLayout(page, "dashboard-channel", screenshotDirectory);
  await page.keyboard.press("Escape");
  assert.ok(await link.evaluate((element) => element === document.activeElement));

  const { totals } = await hub.callApi("getinfo");
  await page.locator("#traffic select").selectOption("30 days");
  await waitForText(
    page,
    "#traffic",
    new RegExp(`per UTC day.*upfront fees ${formatNumber(totals.upfront_fee_earned_msat)}$`),
  );
  await page.locator("#traffic select").selectOption("2 minutes");
}

async function checkOutage(page, network) {
  const { hub, ledger, scid } = network;
  // The jam's holds keep the close waiting.
  assert.equal((await hub.callApi(`channels/${scid}/close`, {})).state, "closing");
  await waitForText(page, "#channels .badge", "closing");
  hub.process.kill("SIGKILL");
  const stoppedAtMs = Date.now();
  await waitForText(page, "#error", /^The node does not answer\. It may have stopped\. The figures are from/);
  await page.locator("main.stale").waitFor();
  // A whole interval of the chart must lie within the outage.
  const intervalStartMs = Math.ceil(stoppedAtMs / 2000) * 2000;
  await sleep(intervalStartMs + 2000 - Date.now());
  await hub.start();
  await waitUntil(async () => (await network.wallet.sendPayment(hub, network.exchange, 1000)).status === "settled");
  const time = await page.evaluate((timeMs) => new Date(timeMs).toLocaleTimeString("sv"), intervalStartMs);
  await waitUntil(async () => {
    const titles = await page.locator("#traffic figure").first().locator("title").allTextContents();
    const index = titles.findIndex((title) => title.endsWith(`${time}: settled 0, failed downstream 0, refused 0`));
    return index >= 0 && titles.slice(index).some((title) => title.includes("settled 1,"));
  });
  assert.ok(await page.locator("#error").isHidden());
  await waitForText(page, "#alert-history", "mallory");
  ledger.kill("SIGKILL");
  await waitForText(page, "#badges", "ledger unreachable");
}

module.exports = async function checkDashboard(browser, workspace, screenshotDirectory) {
  const network = await startHub(workspace);
  const page = await openPage(browser, network.hub.url);
  await checkLayout(page, "dashboard-login");
  await checkLogin(page, network.hub);
  await checkChannelTable(page, network);
  const endMs = Date.now() + (screenshotDirectory ? SCREENSHOT_PHASE_MS : 2000);
  await sendTraffic(network, 0, async () => Date.now() > endMs);
  await checkJam(page, network, screenshotDirectory);
  await checkOutage(page, network);
  assert.deepEqual(page.problems, []);
};
