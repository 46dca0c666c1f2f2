"""A request names exactly one reference, also behind a proxy that decodes and normalises paths."""

from urllib.parse import quote

from support.gateway import Gateway

REFERENCES = ["A", "A/", "/A", "A//", "B/../A", "./A", "..", "A+B", "A B", "A&B=C", "%41", "A?", "A#"]


def test_each_reference_has_its_own_status(shared_cluster, tmp_path):
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token")
    for reference in REFERENCES:
        query = f"?reference={quote(reference, '')}"
        assert gateway.send_request("GET", f"/v1/transfers{query}") == (200, {"status": "unknown"})
        transfer = {"reference": reference, "creditor_account": "bank02", "amount": "1", "currency": "EUR"}
        _, answer = gateway.send_request("POST", "/v1/transfers", transfer)
        assert gateway.send_request("GET", f"/v1/transfers{query}")[1].items() <= answer.items()
        index = answer["transaction_id"].split(".")[1]
        assert f"\nindex {index}\n" in gateway.send_request("GET", f"/v1/receipts{query}")[1]
    for route in ("/v1/transfers", "/v1/receipts"):
        for suffix in ("/A/", "//A", "/A//", "", "/", "?reference=", "?reference=A+B", "/A?reference=B"):
            assert gateway.send_request("GET", route + suffix)[0] == 400, suffix
