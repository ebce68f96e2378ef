"""Amounts of zero-concentrated differential privacy, as integers in units of 1e-9 rho."""

import math
from dataclasses import dataclass

_DELTA = 1e-7


def compute_epsilon(rho_units: int) -> float:
    """Return the epsilon, at delta 1e-7, of a budget or of its spent part (Canonne, Kamath and Steinke, 2020)."""
    rho, low, high = rho_units / 1e9, 0.0, 1 / _DELTA
    # The bisection finds the Renyi order, 1 + high, that minimizes the bound.
    for _ in range(100):
        middle = (low + high) / 2
        low, high = (middle, high) if rho * middle**2 + math.log((1 + middle) * _DELTA) < 0 else (low, middle)
    order = 1 + high
    return max(0.0, order * rho + math.log(high / order) - math.log(order * _DELTA) / high)


@dataclass(frozen=True)
class Privacy:
    budget: int
    """Bound on the sum of a patient's charges in the study."""
    charge: int
    """Cost of one contribution. A lower charge means more noise."""

    @property
    def epsilon(self) -> float:
        return compute_epsilon(self.budget)

    @property
    def max_contributions(self) -> int:
        return self.budget // self.charge

    def allows_contribution(self, spent: int) -> bool:
        return spent + self.charge <= self.budget
