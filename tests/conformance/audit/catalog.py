"""The table of scenarios, by name."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from .audited_array import MODES, PROFILES

SCENARIOS = {}


@dataclass(frozen=True)
class Scenario:
    function: Callable
    modes: tuple[str, ...]
    profiles: tuple[str, ...]
    is_upgrade: bool  # Below format level 4, it starts on previous.img.
    expected_violation: str | None
    is_repeatable: bool
    lab_options: dict


def register_scenario(
    *variants,
    modes=tuple(MODES),
    profiles=tuple(PROFILES),
    is_upgrade=False,
    expected_violation=None,
    is_repeatable=True,
    **lab_options,
):
    """Registers function(array), or function(array, variant) for each variant."""
    settings = modes, profiles, is_upgrade, expected_violation, is_repeatable, lab_options

    def add_function(function):
        for variant in variants:
            run_variant = functools.partial(lambda value, array: function(array, value), variant)
            SCENARIOS[f"{function.__name__}-{variant}"] = Scenario(run_variant, *settings)
        if not variants:
            SCENARIOS[function.__name__] = Scenario(function, *settings)
        return function

    return add_function
