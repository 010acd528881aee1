// Checks report.html and attacks.html of small simulations.

const assert = require("node:assert/strict");
const path = require("node:path");
const { pathToFileURL } = require("node:url");
const { waitUntil } = require("./network.cjs");
const { PHONE, checkLayout, openPage, tabTo } = require("./pages.cjs");

async function checkStaticPage(browser, file, screenshotDirectory) {
  const page = await openPage(browser, pathToFileURL(file).href);
  await checkLayout(page, path.basename(file, ".html"), screenshotDirectory);
  await page.setViewportSize(PHONE);
  const verdict = await page.locator(".verdicts li").first().boundingBox();
  assert.ok(verdict.y + verdict.height < PHONE.height, `the first screen of ${file} has no verdict`);
  const tables = page.locator(".table");
  const index = await tables.evaluateAll((all) => all.findIndex((table) => table.scrollWidth > table.clientWidth));
  await tabTo(page, tables.nth(index));
  await page.keyboard.press("ArrowRight");
  await waitUntil(() => tables.nth(index).evaluate((table) => table.scrollLeft > 0));
  await page.close();
}

module.exports = async function checkReports(browser, workspace, screenshotDirectory) {
  const runCommand = (line) => workspace.runCommand(...line.split(" "));
  runCommand("generate quick-jam --nodes 16 --rate 10 --quick-jam-rate 20 --output-directory scenario");
  runCommand("simulate scenario --output-directory simulation");
  runCommand(
    "attacks --cases slow-jam,quick-jam --topologies hubless --policies none,headroom --output-directory attacks",
  );
  for (const file of ["simulation/report.html", "attacks/attacks.html"]) {
    await checkStaticPage(browser, path.join(workspace.directory, file), screenshotDirectory);
  }
};
