// Starts real processes on a loopback address of their own, and ends them with this process.

const assert = require("node:assert/strict");
const { execFileSync, spawn } = require("node:child_process");
const { randomInt } = require("node:crypto");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");
const { setTimeout: sleep } = require("node:timers/promises");

const TIMEOUT_MS = 60_000;

async function waitUntil(condition) {
  let lastError;
  const check = () => condition().catch((error) => void (lastError = error));
  for (const deadline = Date.now() + TIMEOUT_MS; !(await check()); await sleep(100)) {
    assert.ok(Date.now() < deadline, `timed out waiting for ${condition}: ${lastError ?? "false"}`);
  }
}

class Workspace {
  directory = fs.mkdtempSync(path.join(os.tmpdir(), "sablewire-pages-"));
  #children = [];

  constructor(binary) {
    this.binary = binary;
    process.on("SIGINT", () => process.exit(130));
    process.on("exit", () => {
      this.#children.forEach((child) => child.kill("SIGKILL"));
      fs.rmSync(this.directory, { recursive: true, maxRetries: 5 });
    });
  }

  runCommand(...words) {
    return execFileSync(this.binary, words, { cwd: this.directory, encoding: "utf8", stdio: "pipe" }).trim();
  }

  startProcess(...words) {
    this.#children.push(spawn(this.binary, words, { cwd: this.directory, stdio: "ignore" }));
    return this.#children.at(-1);
  }

  /** Returns the ledger's process, and one funded node for each alias. */
  async startNetwork(aliases) {
    const host = `127.${randomInt(1, 255)}.${randomInt(255)}.1`;
    const ledgerFile = path.join(this.directory, "ledger.toml");
    fs.writeFileSync(ledgerFile, `listen_address = "${host}:9730"\n[parameters]\ntick_ms = 100\n`);
    const networkOptions = ["--network-id", this.runCommand("ledger", "id"), "--ledger-address", `${host}:9730`];
    const nodes = aliases.map((alias, index) => {
      const [name, apiAddress] = [`node${index}`, `${host}:${11_000 + index}`];
      const addressOptions = ["--listen-address", `${host}:${10_000 + index}`, "--api-address", apiAddress];
      const output = this.runCommand("init", name, "--json", "--alias", alias, ...networkOptions, ...addressOptions);
      const id = JSON.parse(output).node_id;
      fs.appendFileSync(ledgerFile, `[[accounts]]\nnode_id = "${id}"\nbalance_msat = 2000000000000\n`);
      return new Node(this, { name, alias, id, url: `http://${apiAddress}` });
    });
    const ledger = this.startProcess("ledger");
    await Promise.all(nodes.map((node) => node.start()));
    return { ledger, nodes };
  }
}

class Node {
  constructor(workspace, fields) {
    Object.assign(this, { workspace }, fields);
  }

  async start() {
    this.process = this.workspace.startProcess("node", "--config", `${this.name}/node.toml`);
    await waitUntil(async () => (await this.callApi("getinfo")).is_synced);
  }

  readToken(scope) {
    return fs.readFileSync(path.join(this.workspace.directory, this.name, "data", `${scope}.token`), "utf8");
  }

  async callApi(endpoint, body) {
    const headers = { Authorization: `Bearer ${this.readToken("admin")}` };
    const options = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) };
    const response = await fetch(`${this.url}/v1/${endpoint}`, options);
    assert.equal(response.status, 200, await response.clone().text());
    return response.json();
  }

  /** Makes one attempt over `hub`, and waits for its result unless the receiver holds it. */
  async sendPayment(hub, receiver, amountMsat, hold) {
    const { invoice } = await receiver.callApi("invoices", { amount_msat: amountMsat, hold });
    return this.callApi(`payments?wait=${!hold}`, { invoice, route: [hub.id, receiver.id] });
  }
}

module.exports = { TIMEOUT_MS, Workspace, waitUntil };
