# Backlogs, feeds and balances in the Python client

## Problem

The C++ library's cost per receipt grew with its backlog, and nobody had measured Python's. `benchmarks/python_backlog.py` does.

## Balances

Python now confirms a busy account's balance [as C++ does](credits-and-balances.md#balances).
