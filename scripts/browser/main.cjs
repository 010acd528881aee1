// Checks the dashboard, report.html and attacks.html in a browser. scripts/check_pages.sh installs what it needs.

const path = require("node:path");
const { chromium } = require("playwright-core");
const checkDashboard = require("./dashboard.cjs");
const { Workspace } = require("./network.cjs");
const checkReports = require("./reports.cjs");

async function main() {
  const [binary, executablePath, screenshotDirectory] = process.argv.slice(2).map((argument) => path.resolve(argument));
  const workspace = new Workspace(binary);
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  await checkDashboard(browser, workspace, screenshotDirectory);
  await checkReports(browser, workspace, screenshotDirectory);
  await browser.close();
  console.log("The pages passed their checks.");
  process.exit(0);
}

main();
