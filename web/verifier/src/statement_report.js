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

const maxRowCount = 200;
const columnNames = ["Ledger time", "Reference", "Counterparty", "Amount", "Balance"];

const createRow = (cellTagName, texts) =>
  createElement("tr", "", ...texts.map((text) => createElement(cellTagName, "", text)));

// Like `lemark statement verify --reference`, a search compares only ASCII letters and digits, in any case.
const toSearchKey = (text) => text.replace(/urn:uuid:|[^a-z0-9]/gi, "").toLowerCase();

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
  const showMatches = () => {
    const key = toSearchKey(searchField.value);
    const getKey = ({ leaf }) => toSearchKey(leaf.body.fields.reference);
    const matches = entries.filter((entry) => getKey(entry).includes(key));
    // Whole references come first, so that the row limit does not hide one.
    if (key) matches.sort((left, right) => (getKey(right) === key) - (getKey(left) === key));
    const limitText = matches.length > maxRowCount ? `; the first ${maxRowCount} are listed` : "";
    table.replaceChildren(
      createElement("caption", "hint", `${matches.length} of ${entries.length} transfers${limitText}`),
      createRow("th", columnNames),
      ...matches.slice(0, maxRowCount).map(createEntryRow),
    );
  };
  searchField.addEventListener("input", showMatches);
  showMatches();
  return [searchField, table];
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
