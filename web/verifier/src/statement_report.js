// The report on a verified statement.

import {
  createBanner,
  createCertificateSection,
  createDetailList,
  createElement,
  formatAccount,
  formatAmount,
  formatTime,
} from "./report.js";

const pageRowCount = 200;
const columnNames = ["Ledger time", "Reference", "Counterparty", "Amount", "Balance"];

const createRow = (cellTagName, texts) =>
  createElement("tr", "", ...texts.map((text) => createElement(cellTagName, "", text)));

// Like `lemark statement verify --reference`, a search compares only letters and digits, in any case.
const toSearchKey = (text) => text.replace(/urn:uuid:|[^\p{L}\p{N}]/giu, "").toLowerCase();

// Whole references come first. A query of only punctuation is compared as it is.
function findEntries(entries, query) {
  const getReference = ({ leaf }) => leaf.body.fields.reference;
  const key = toSearchKey(query);
  if (!key) return entries.filter((entry) => getReference(entry).includes(query.trim()));
  const getKey = (entry) => toSearchKey(getReference(entry));
  return entries
    .filter((entry) => getKey(entry).includes(key))
    .sort((left, right) => (getKey(right) === key) - (getKey(left) === key));
}

function createEntryTable(entries, formatMoney) {
  const searchField = createElement("input");
  Object.assign(searchField, {
    type: "search",
    placeholder: "Find a reference",
    ariaLabel: "Find a reference",
  });
  const table = createElement("table");
  const createEntryRow = ({ leaf, isCredit, changeMinor, balanceMinor }) => {
    const { reference, debtorAccount, creditorAccount } = leaf.body.fields;
    const counterparty = isCredit ? debtorAccount : creditorAccount;
    return createRow("td", [
      formatTime(leaf.ledgerTime),
      reference,
      counterparty,
      formatMoney(changeMinor),
      formatMoney(balanceMinor),
    ]);
  };
  const [previousButton, nextButton] = ["Previous", "Next"].map((label) =>
    createElement("button", "", label),
  );
  let matches = entries;
  let firstIndex = 0;
  const showPage = (index) => {
    firstIndex = index;
    const rows = matches.slice(firstIndex, firstIndex + pageRowCount);
    const hasPages = matches.length > pageRowCount;
    const rangeText = hasPages ? `; rows ${firstIndex + 1} to ${firstIndex + rows.length} are listed` : "";
    table.replaceChildren(
      createElement("caption", "hint", `${matches.length} of ${entries.length} transfers${rangeText}`),
      createRow("th", columnNames),
      ...rows.map(createEntryRow),
    );
    Object.assign(previousButton, { hidden: !hasPages, disabled: firstIndex === 0 });
    Object.assign(nextButton, { hidden: !hasPages, disabled: firstIndex + rows.length === matches.length });
  };
  const controls = createElement("div", "table-controls", searchField, previousButton, nextButton);
  // The controls stick to the top of the window, so they are usable while the first row is above it.
  const scrollToPage = (index) => {
    showPage(index);
    window.scrollBy(0, Math.min(table.getBoundingClientRect().top - controls.offsetHeight, 0));
  };
  previousButton.addEventListener("click", () => scrollToPage(firstIndex - pageRowCount));
  nextButton.addEventListener("click", () => scrollToPage(firstIndex + pageRowCount));
  searchField.addEventListener("input", () => {
    matches = findEntries(entries, searchField.value);
    scrollToPage(0);
  });
  showPage(0);
  return [controls, table];
}

function formatBalanceTime(verifier, leaf) {
  if (!leaf) return "before the account's first transfer";
  const correctedTime = verifier.getCorrectedTime(leaf);
  if (correctedTime === leaf.ledgerTime) return `at ${formatTime(correctedTime)}`;
  return `before ledger time was reset to ${formatTime(correctedTime)} (wrongly dated ${formatTime(leaf.ledgerTime)})`;
}

export function createStatementReport(inputName, verifier, { opening, closing, entries }, comparison) {
  const { configuration, account, currency } = closing;
  const formatMoney = (amountMinor) => formatAmount(configuration, amountMinor, currency);
  const formatBalance = ({ leaf, balanceMinor }) =>
    `${formatMoney(balanceMinor)} ${formatBalanceTime(verifier, leaf)}`;
  return [
    createBanner(
      "settled",
      "Complete",
      `The statement lists every settled transfer of ${account} in ${currency} between its two balances.`,
    ),
    createDetailList([
      ["Input", inputName],
      ["Account", formatAccount(configuration, account)],
      ["Opening balance", formatBalance(opening)],
      ["Closing balance", formatBalance(closing)],
    ]),
    ...createEntryTable(entries, formatMoney),
    ...createCertificateSection(closing, comparison),
  ];
}
