// The checks that apply to every page.

const assert = require("node:assert/strict");
const path = require("node:path");
const axe = require("axe-core");
const { TIMEOUT_MS } = require("./network.cjs");

const DESKTOP = { width: 1280, height: 900 };
const PHONE = { width: 390, height: 844 };

/** `page.problems` collects script errors, violations of the content security policy, and requests to other origins. */
async function openPage(browser, url) {
  const page = await browser.newPage({ viewport: DESKTOP });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.problems = [];
  page.on("pageerror", (error) => page.problems.push(error.stack));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && page.problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || page.problems.push(`request to ${request.url()}`));
  await page.goto(url);
  return page;
}

/** At both widths, nothing may scroll sideways but a region that the keyboard can reach, and WCAG 2.1 AA must hold. */
async function checkLayout(page, name, screenshotDirectory) {
  await page.evaluate(axe.source);
  for (const [viewport, colorScheme, suffix] of [
    [PHONE, "dark", "-phone"],
    [DESKTOP, "light", ""],
  ]) {
    await page.setViewportSize(viewport);
    await page.emulateMedia({ colorScheme });
    const fullPage = (await page.locator("dialog[open]").count()) === 0;
    if (screenshotDirectory) {
      await page.screenshot({ path: path.join(screenshotDirectory, `${name}${suffix}.png`), fullPage });
    }
    const overflows = await page.evaluate(() =>
      [...document.querySelectorAll("html, dialog, section, article")]
        .filter((element) => element.scrollWidth > element.clientWidth && element.tabIndex < 0)
        .map((element) => `${element.tagName}#${element.id}`),
    );
    assert.deepEqual(overflows, [], `${name} overflows at ${viewport.width} px`);
    const { violations } = await page.evaluate(() =>
      axe.run({ runOnly: ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa"] }),
    );
    const messages = violations.map(({ id, nodes }) => `${id}: ${nodes[0].html} ${nodes[0].failureSummary}`);
    assert.deepEqual(messages, [], `${name} at ${viewport.width} px`);
  }
  assert.deepEqual(page.problems, [], name);
}

/** Presses Tab until `locator` has the focus. */
async function tabTo(page, locator) {
  for (let count = 0; !(await locator.evaluate((element) => element === document.activeElement)); count++) {
    assert.ok(count < 200, `the keyboard does not reach ${locator}`);
    await page.keyboard.press("Tab");
  }
}

module.exports = { DESKTOP, PHONE, checkLayout, openPage, tabTo };
