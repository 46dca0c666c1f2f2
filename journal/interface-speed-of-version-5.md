# Files, the gateway and Python in 1.4.0

## Method

Release 1.3.0 (3e76b12b) and commit 40484ac4 of 1.4.0 ran alternately, three times each, without a warmup. Seven replicas and the clients shared one otherwise idle virtual machine of 32 cores (AMD EPYC).
Each case ran on a new cluster, with `--runs 1`. Both versions used the scripts in `benchmarks/` of 40484ac4, and their own programs and Python package, selected by `LEMARK_BIN_DIRECTORY` and `LEMARK_PYTHON_DIRECTORY`.
Every run passed its script's checks, and the gateway's load counted no failed response.

Figures are the median (worst) of the three runs, and the change is that of the medians. **Bold** marks a median that is over 5% worse than in 1.3.0.

## Large inputs

The gateway's load is a closed loop with wrk, over 1,024 connections.

| Arguments of `integrations.py` | Figure | 1.4.0 | 1.3.0 | Change |
|---|---|---|---|---|
| `submit-csv --count 300000` | Transfers/s | 170,000 (123,000) | 145,000 (144,000) | +17.3% |
| | Peak memory, MiB | 99 (100) | 102 (103) | -2.9% |
| `submit-xml --count 100000` | pacs.008 transfers/s | 47,000 (45,600) | 25,600 (24,700) | +83.3% |
| | Peak memory, MiB | 102 (104) | 98 (98) | +4.1% |
| `gateway --duration 4` | JSON requests/s | 58,700 (58,400) | 58,000 (55,900) | +1.2% |
| | p50, ms | 21.3 (21.4) | 21.5 (21.7) | -0.9% |
| | p99, ms | 35.0 (35.3) | 35.5 (45.3) | -1.4% |
| The same with `--pacs008` | Requests/s, of one pacs.008 each | 43,300 (42,200) | 6,510 (6,100) | +565.7% |
| | p50, ms | 29.0 (29.4) | 226 (257) | -87.2% |
| | p99, ms | 46.5 (48.3) | 278 (291) | -83.3% |
| `python --count 200000` | Transfers/s as one list of 25,000 | **24,300 (23,500)** | 26,900 (26,000) | -9.8% |
| | As 25,000 futures | 23,600 (19,300) | 22,900 (21,500) | +2.8% |
| | Feed entries/s, of 50,000 | 40,500 (35,300) | 18,300 (17,700) | +120.9% |

## One request at a time

Each run of `small_requests.py` gives the median of 9 commands or new clients, or of 90 requests, in ms.

| | 1.4.0 | 1.3.0 | Change |
|---|---|---|---|
| `lemark transfer` | 51.0 (51.7) | 52.2 (54.1) | -2.4% |
| `lemark balance` | **49.3 (49.4)** | 46.2 (48.6) | +6.8% |
| `lemark status` | 43.7 (44.2) | 41.7 (42.7) | +4.9% |
| `lemark receipt verify` | 20.0 (20.2) | 22.2 (22.8) | -10.0% |
| `lemark submit`: one CSV row | **83.3 (86.5)** | 76.3 (77.3) | +9.2% |
| One pacs.008 | 84.1 (88.7) | 84.7 (87.7) | -0.7% |
| 100 of them | 124 (127) | 123 (127) | +1.2% |
| `lemark statement export` | 88.0 (91.4) | 89.3 (90.5) | -1.4% |
| `lemark statement verify` | **22.4 (23.0)** | 20.5 (22.1) | +9.3% |
| `lemark watch --no-follow` | 58.9 (61.9) | 62.5 (64.4) | -5.8% |
| `lemark audit` | 115 (118) | 121 (124) | -4.7% |
| HTTP: a JSON transfer | **4.59 (4.92)** | 4.30 (4.78) | +6.7% |
| A pacs.008 | 6.13 (6.58) | 5.87 (6.37) | +4.4% |
| A balance | 1.46 (1.59) | 1.42 (1.52) | +2.8% |
| A status | 1.30 (1.41) | 1.30 (1.35) | +0.0% |
| Python: a new client and its first transfer | 42.4 (42.8) | 42.5 (43.9) | -0.1% |
| A further transfer | 7.64 (8.92) | 7.63 (8.16) | +0.1% |
| A balance | 2.96 (3.62) | 3.30 (3.56) | -10.3% |
| A status | 1.84 (2.21) | 1.90 (2.03) | -3.2% |
| An unknown reference | 2.78 (3.51) | 3.27 (3.49) | -15.0% |
| An empty feed page | 2.99 (3.58) | 3.11 (3.45) | -3.9% |

## Limits of these figures

- Five medians are over 5% worse. Four of them are also worse than the worst run of 1.3.0: Python lists, `lemark balance`, one CSV row, and `lemark statement verify`. That of a JSON transfer over HTTP is within the range of 1.3.0.
  The ranges of the two versions overlap in all five cases, so three runs do not settle them. None was profiled.
- CSV files varied from 123,000 to 183,000 transfers/s in 1.4.0, and from 144,000 to 161,000 in 1.3.0, so the gain of the median is uncertain.
- [interface-speed](interface-speed.md) gives 49,800 transfers/s for pacs.008 files and 42,000 pacs.008 requests/s under the name 1.3.0. The release reaches neither here, and lacks the `KeyPipeline` that the entry describes.
  Against those figures, which are from another machine, 1.4.0 is 6% slower for files and 3% faster for requests.
- `integrations.py reads`, the audit of a large ledger and the validator were not measured.
