"""The independent audit. Importing it registers every scenario."""

from . import access_scenarios, media_scenarios, negative_controls, scenarios, upgrade_scenarios

__all__ = [
    "access_scenarios",
    "media_scenarios",
    "negative_controls",
    "scenarios",
    "upgrade_scenarios",
]
