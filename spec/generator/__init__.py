"""Translates the Murphi specification to C++."""
