"""The parts of sites.py. Each host runs all of them, and acts in the roles that its address has."""
