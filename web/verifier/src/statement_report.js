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

// A search ignores letter case, white space and the punctuation of a UUID.
const toSearchKey = (text) => text.toLowerCase().replace(/urn:uuid:|[\s{}-]/g, "");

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
    const matches = entries.filter(({ leaf }) => toSearchKey(leaf.body.fields.reference).includes(key));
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

export function createStatementReport(inputName, { opening, closing, entries }, comparison) {
  const { configuration, account, currency } = closing;
  const formatMoney = (amountMinor) => formatAmount(configuration, amountMinor, currency);
  const formatBalance = ({ leaf, balanceMinor }) =>
    `${formatMoney(balanceMinor)} ${leaf ? `at ${formatTime(leaf.ledgerTime)}` : "before the account's first transfer"}`;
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
