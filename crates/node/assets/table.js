// A table with search, sorting and paging. On a narrow screen the style sheet turns each row into a card.

import { createButton, createElement, createNote, createSelect, formatNumber, updateChildren } from "./elements.js";

const PAGE_SIZES = ["5", "10", "25", "100"];
const COLLATOR = new Intl.Collator("en", { numeric: true });
/** A shorter part of a node id would match by chance. */
const MIN_ID_PREFIX_LENGTH = 4;

const normalizeText = (text) => text.normalize("NFKC").trim().toLowerCase();
const compareValues = (left, right) => (typeof left === "number" ? left - right : COLLATOR.compare(left, right));

/** Returns 0 for an exact match, 1 for a prefix, 2 for another part of an alias, and 3 for no match. */
function rankMatch({ aliases, scids, nodeIds }, query) {
  const names = aliases.map(normalizeText);
  if ([...names, ...scids, ...nodeIds].includes(query)) return 0;
  const prefixCandidates = query.length >= MIN_ID_PREFIX_LENGTH ? [...names, ...nodeIds] : names;
  if (prefixCandidates.some((text) => text.startsWith(query))) return 1;
  return names.some((name) => name.includes(query)) ? 2 : 3;
}

/** A column has a `heading`, a `getValue` by which it sorts, and optionally `createContent` and `className`. */
export const createNumberColumn = (heading, getValue, createContent = (row) => formatNumber(getValue(row))) => ({
  heading,
  getValue,
  createContent,
  className: "number",
});

export function createTable(columns, rows, createHeading = (column) => column.heading, getSortOrder = () => null) {
  const headings = columns.map((column) =>
    createElement(
      "th",
      { scope: "col", class: column.className, "aria-sort": getSortOrder(column) },
      createHeading(column),
    ),
  );
  const createCell = (row, { heading, className, getValue, createContent = getValue }) =>
    createElement("td", { class: className, "data-label": heading }, createContent(row));
  const createRow = (row) =>
    createElement(
      "tr",
      {},
      columns.map((column) => createCell(row, column)),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, headings)),
    createElement("tbody", {}, rows.map(createRow)),
  );
}

export class TableView {
  #rows = [];
  #controls = [];
  #query = "";
  #pageIndex = 0;
  #pageSize = PAGE_SIZES[matchMedia("(width < 600px)").matches ? 0 : 1];
  #isDescending = true;
  #filterName;
  #sortColumn;
  /** The position of each row's key when it was last shown. */
  #positions = new Map();

  /** `filters` maps names to predicates, and its first one is the default. `getSearchTerms` feeds `rankMatch`. */
  constructor(element, { title, columns, sortHeading, filters, getKey, getSearchTerms }) {
    Object.assign(this, { element, title, columns, filters, getKey, getSearchTerms });
    this.#filterName = Object.keys(filters)[0];
    this.#sortColumn = columns.find((column) => column.heading === sortHeading);
  }

  /** `controls` go below the heading. */
  setRows(rows, ...controls) {
    [this.#rows, this.#controls] = [rows, controls];
    // Rows do not move from under the pointer or the keyboard's focus, to which a dialog returns.
    const inUse = this.element.querySelector("tbody:hover, tbody :focus-visible") ?? document.querySelector(":modal");
    this.#render(inUse !== null);
  }

  #changeView(change) {
    this.#pageIndex = 0;
    change();
    this.#render(false);
  }

  #sortBy(column) {
    this.#changeView(() => {
      this.#isDescending = column === this.#sortColumn ? !this.#isDescending : column.className === "number";
      this.#sortColumn = column;
    });
  }

  #selectRows(keepsOrder) {
    const [query, sign] = [normalizeText(this.#query), this.#isDescending ? -1 : 1];
    const entries = this.#rows
      .filter(this.filters[this.#filterName])
      .map((row) => ({
        row,
        position: keepsOrder ? (this.#positions.get(this.getKey(row)) ?? this.#positions.size) : 0,
        rank: query ? rankMatch(this.getSearchTerms(row), query) : 0,
        value: this.#sortColumn.getValue(row),
      }))
      .filter(({ rank }) => rank < 3)
      .sort(
        (left, right) =>
          left.position - right.position || left.rank - right.rank || sign * compareValues(left.value, right.value),
      );
    this.#positions = new Map(entries.map(({ row }, index) => [this.getKey(row), index]));
    return entries.map(({ row }) => row);
  }

  #createToolbar() {
    const search = createElement("input", {
      type: "search",
      "aria-label": `Search the ${this.title.toLowerCase()}`,
      placeholder: "Alias, id or channel",
      oninput: (event) => this.#changeView(() => (this.#query = event.target.value)),
    });
    const selectFilter = (name) => this.#changeView(() => (this.#filterName = name));
    const selectColumn = (heading) => this.#sortBy(this.columns.find((column) => column.heading === heading));
    const headings = this.columns.map((column) => column.heading);
    const order = this.#isDescending ? "Descending" : "Ascending";
    return createElement(
      "div",
      { class: "toolbar" },
      createElement("h2", {}, this.title),
      search,
      createSelect("Show", Object.keys(this.filters), this.#filterName, selectFilter),
      createSelect("Sort by", headings, this.#sortColumn.heading, selectColumn, "narrow"),
      createElement("button", { class: "narrow", onclick: () => this.#sortBy(this.#sortColumn) }, order),
    );
  }

  #render(keepsOrder) {
    const [rows, pageSize] = [this.#selectRows(keepsOrder), Number(this.#pageSize)];
    const lastPageIndex = Math.max(0, Math.ceil(rows.length / pageSize) - 1);
    const pageIndex = (this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex));
    const [start, end] = [pageIndex * pageSize, Math.min((pageIndex + 1) * pageSize, rows.length)];
    const createPageButton = (text, index) =>
      createButton(text, () => this.#changeView(() => (this.#pageIndex = index)), index >= 0 && index <= lastPageIndex);
    const createHeading = (column) => createButton(column.heading, () => this.#sortBy(column));
    const getSortOrder = (column) => column === this.#sortColumn && (this.#isDescending ? "descending" : "ascending");
    const emptyText = this.#rows.length === 0 ? "None." : `None of the ${formatNumber(this.#rows.length)} matches.`;
    const pager = createElement(
      "div",
      { class: "toolbar pager", hidden: rows.length <= Number(PAGE_SIZES[0]) && "" },
      createNote(`${formatNumber(start + 1)} to ${formatNumber(end)} of ${formatNumber(rows.length)}`),
      createSelect("Rows", PAGE_SIZES, this.#pageSize, (size) => this.#changeView(() => (this.#pageSize = size))),
      createPageButton("Previous", pageIndex - 1),
      createPageButton("Next", pageIndex + 1),
    );
    updateChildren(
      this.element,
      this.#createToolbar(),
      createElement("div", { class: "toolbar" }, this.#controls),
      rows.length > 0
        ? createTable(this.columns, rows.slice(start, end), createHeading, getSortOrder)
        : createNote(emptyText),
      pager,
    );
  }
}
