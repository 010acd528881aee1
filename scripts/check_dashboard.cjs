// Checks the dashboard in Chromium against real nodes under a slow jam.
//
//   npm install --prefix target/browser playwright-core
//   NODE_PATH=target/browser/node_modules node scripts/check_dashboard.cjs SABLEWIRE CHROMIUM [SCREENSHOT_FILE]

const assert = require("node:assert/strict");
const { execFileSync, spawn } = require("node:child_process");
const { randomInt } = require("node:crypto");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");
const { setTimeout: sleep } = require("node:timers/promises");
const { chromium } = require("playwright-core");

const MARKUP_ALIAS = "<img src=x onerror=alert(1)>";
const TIMEOUT_MS = 60_000;

const [binary, chromiumPath, screenshotFile] = process.argv.slice(2).map((argument) => path.resolve(argument));
const directory = fs.mkdtempSync(path.join(os.tmpdir(), "sablewire-dashboard-"));
const host = `127.${randomInt(1, 255)}.${randomInt(255)}.1`;
const children = [];
process.on("SIGINT", () => process.exit(130));
process.on("exit", () => {
  children.forEach((child) => child.kill("SIGKILL"));
  fs.rmSync(directory, { recursive: true, maxRetries: 5 });
});

const runCommand = (...words) =>
  execFileSync(binary, words, { cwd: directory, encoding: "utf8", stdio: "pipe" }).trim();
const startProcess = (...words) => children.push(spawn(binary, words, { cwd: directory, stdio: "ignore" }));
const readToken = (node, scope) => fs.readFileSync(path.join(directory, node.name, "data", `${scope}.token`), "utf8");

async function callApi(node, endpoint, body) {
  const headers = { Authorization: `Bearer ${readToken(node, "admin")}` };
  const options = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) };
  const response = await fetch(`${node.url}/v1/${endpoint}`, options);
  assert.equal(response.status, 200, await response.clone().text());
  return response.json();
}

async function waitUntil(condition) {
  for (const deadline = Date.now() + TIMEOUT_MS; !(await condition().catch(() => false)); await sleep(200)) {
    assert.ok(Date.now() < deadline, `timed out waiting for ${condition}`);
  }
}

async function startNodes(aliases) {
  const ledgerFile = path.join(directory, "ledger.toml");
  fs.writeFileSync(ledgerFile, `listen_address = "${host}:9730"\n[parameters]\ntick_ms = 100\n`);
  const networkOptions = ["--network-id", runCommand("ledger", "id"), "--ledger-address", `${host}:9730`];
  const nodes = aliases.map((alias, index) => {
    const [name, apiAddress] = [`node${index}`, `${host}:${9750 + index}`];
    const addressOptions = ["--listen-address", `${host}:${9740 + index}`, "--api-address", apiAddress];
    const output = runCommand("init", name, "--json", "--alias", alias, ...networkOptions, ...addressOptions);
    const id = JSON.parse(output).node_id;
    fs.appendFileSync(ledgerFile, `[[accounts]]\nnode_id = "${id}"\nbalance_msat = 100000000000\n`);
    return { name, id, url: `http://${apiAddress}` };
  });
  startProcess("ledger");
  nodes.forEach((node) => startProcess("node", "--config", `${node.name}/node.toml`));
  for (const node of nodes) await waitUntil(async () => (await callApi(node, "getinfo")).is_synced);
  return nodes;
}

async function sendPayment(sender, receiver, amountMsat, hold) {
  const { invoice } = await callApi(receiver, "invoices", { amount_msat: amountMsat, hold });
  return callApi(sender, `payments?wait=${!hold}`, { invoice, max_attempt_count: 1 });
}

async function main() {
  const [hub, ...peers] = await startNodes([
    "routing-hub",
    "wallet-provider",
    "exchange",
    "merchant",
    "mallory",
    MARKUP_ALIAS,
  ]);
  const [wallet, exchange, merchant, mallory, markupNode] = peers;
  const openChannel = (peer) => callApi(hub, "channels", { peer: peer.id, capacity_msat: 4e9, push_msat: 2e9 });
  for (const peer of [wallet, exchange, merchant, mallory]) await openChannel(peer);
  await waitUntil(async () => (await sendPayment(wallet, merchant, 1000)).status === "settled");

  const browser = await chromium.launch({ executablePath: chromiumPath, args: ["--disable-gpu", "--disable-quic"] });
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("request", (request) => request.url().startsWith(hub.url) || errors.push(`request to ${request.url()}`));
  const submitToken = async (token) => {
    await page.fill("#token", token);
    await page.click("button");
  };
  await page.goto(hub.url);
  await submitToken("0".repeat(64));
  await page.getByText("the token is invalid").waitFor();
  await submitToken(readToken(hub, "readonly"));
  await page.getByText("4 of 4").waitFor();

  // The traffic fills the charts. The jam starts halfway.
  const durationMs = 60_000;
  for (const startedAt = Date.now(); Date.now() - startedAt < durationMs;) {
    const senders = [wallet, exchange].slice(0, randomInt(1, 3));
    const payments = senders.map((sender) => sendPayment(sender, merchant, randomInt(1e5, 4e6)));
    const jamCount = Date.now() - startedAt > durationMs / 2 ? 12 : 0;
    const sendJam = () => sendPayment(mallory, merchant, 2e6, { duration_ms: 90_000, action: "fail" });
    await Promise.all([sleep(300), ...payments, ...Array.from({ length: jamCount }, sendJam)]);
  }
  await page.locator("#alerts", { hasText: /Possible slow jam on channel \d+ to merchant.*From mallory/ }).waitFor();
  assert.equal(await page.locator("#refusals tr", { hasText: "mallory" }).count(), 5);
  assert.equal(await page.locator("#peers bdi").count(), 4);
  // A refresh replaces these elements, so each is selected and measured in one call.
  const measureElement = (selector) => document.querySelector(selector).getBoundingClientRect().toJSON();
  assert.ok((await page.evaluate(measureElement, "#channels .bar span")).width > 2);
  assert.ok((await page.evaluate(measureElement, "polyline.refused")).height > 10);
  if (screenshotFile) await page.screenshot({ path: screenshotFile, fullPage: true });

  const { totals } = await callApi(hub, "getinfo");
  await page
    .locator("#totals", { hasText: `Upfront fees, msat${totals.upfront_fee_earned_msat.toLocaleString("en-US")}` })
    .waitFor();
  await openChannel(markupNode);
  await page.fill("#filter", "<img");
  await waitUntil(async () => (await page.locator("#channels bdi").allTextContents()).join() === MARKUP_ALIAS);
  assert.equal(await page.locator("img").count(), 0);

  // The digit of this scid also occurs in the peers' ids. The jam's holds keep the close waiting.
  const { scid } = (await callApi(hub, "channels")).find((channel) => channel.peer === merchant.id);
  await page.fill("#filter", String(scid));
  const listPeerNames = () => page.locator("#channels bdi, #peers bdi").allTextContents();
  await waitUntil(async () => (await listPeerNames()).join() === "merchant,merchant");
  assert.equal((await callApi(hub, `channels/${scid}/close`, {})).state, "closing");
  await page.locator("#channels .badge", { hasText: "closing" }).waitFor();
  const [ledger] = children;
  ledger.kill("SIGKILL");
  await page.getByText("ledger unreachable").waitFor();

  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await callApi(hub, "stop", {});
  await page.locator("main.stale").waitFor();
  assert.deepEqual(errors, []);
  await browser.close();
  console.log("The dashboard check passed.");
  process.exit(0);
}

main();
