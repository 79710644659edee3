"""The independent audit. Importing it registers every scenario."""

from . import negative_controls, scenarios, upgrade_scenarios

__all__ = ["negative_controls", "scenarios", "upgrade_scenarios"]
