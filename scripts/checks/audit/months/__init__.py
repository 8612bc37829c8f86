"""Months of a run in quick steps, with nobody at the controls."""
