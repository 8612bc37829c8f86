"""Trains on a real swarm in a way drawn from a seed, and compares that with one plain process."""
