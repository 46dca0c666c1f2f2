"""Each verifier's verdicts on several files, under one genesis and an optional history."""

import json

from interop.verifier_page import VerifierPage
from lemark import EntryKind, LemarkError, Verifier, verify_evidence
from lemark.encoding import read_text_file
from lemark.statement import verify_statement
from support.programs import TIMEOUT_SECONDS, run_lemark


def get_file_kind(path):
    prefix = path.read_bytes()[:100]
    return next(
        (kind for kind in ("evidence", "statement") if f"lemark/{kind}/".encode() in prefix), "receipt"
    )


def get_cpp_verdicts(genesis_path, paths, history_path):
    options = ["--genesis", genesis_path, "--json", *(["--history", history_path] if history_path else [])]
    verdicts = {}
    for kind in set(map(get_file_kind, paths)):
        kind_paths = [path for path in paths if get_file_kind(path) == kind]
        result = run_lemark(kind, "verify", *kind_paths, *options, check=False, errors="replace")
        reports = json.loads(result.stdout) if len(kind_paths) > 1 else [json.loads(result.stdout)]
        assert result.returncode == (0 if all(report["valid"] for report in reports) else 1)
        for path, report in zip(kind_paths, reports, strict=True):
            outcome = report.get("outcome", "complete" if kind == "statement" else "committed")
            verdicts[path] = outcome if report["valid"] else "invalid"
    return [verdicts[path] for path in paths]


def get_python_verdict(genesis_path, path, history_path):
    try:
        verifier, text = Verifier.load_files(genesis_path, history_path), read_text_file(path)
        if get_file_kind(path) == "statement":
            verify_statement(verifier, text)
            return "complete"
        is_evidence = get_file_kind(path) == "evidence"
        receipt = verify_evidence(verifier, text).receipt if is_evidence else verifier.verify_receipt(text)
    except LemarkError:
        return "invalid"
    if receipt.leaf.kind not in (EntryKind.TRANSFER, EntryKind.EVENT):
        return "committed"
    assert receipt.is_settled == (receipt.outcome_name == "settled")
    return receipt.outcome_name


def get_browser_verdicts(browser, path_groups):
    """Drops each group of files on an emptied page. One script does so, which saves a round trip per step."""
    script = """
        const [groups, resolve] = arguments;
        const result = document.getElementById("result");
        (async () => {
          const headings = [];
          for (const files of groups) {
            for (const button of document.querySelectorAll(".loaded button")) button.click();
            const dataTransfer = new DataTransfer();
            for (const [name, text] of files) {
              dataTransfer.items.add(new File([Uint8Array.from(text, (byte) => byte.charCodeAt(0))], name));
            }
            document.dispatchEvent(new DragEvent("drop", { dataTransfer }));
            await new Promise((notify) => new MutationObserver(notify).observe(result, { childList: true }));
            headings.push(result.querySelector("h2")?.textContent ?? "Not verified");
          }
          resolve(headings);
        })();"""
    page = VerifierPage(browser)
    groups = [
        [(path.name, path.read_bytes().decode("latin-1")) for path in paths if path] for paths in path_groups
    ]
    browser.set_script_timeout(TIMEOUT_SECONDS)
    return [
        page.parse_verdict(heading)
        for start in range(0, len(groups), 100)
        for heading in browser.execute_async_script(script, groups[start : start + 100])
    ]
