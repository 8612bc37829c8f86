"""Plays a whole run, from an invite to a published model."""
