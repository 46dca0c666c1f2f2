"""Proves the promises of lemark.m for any number of replicas, terms and entries. See docs/proof.md."""
