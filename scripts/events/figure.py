"""A measured value and its target."""

import math
from dataclasses import dataclass


@dataclass(frozen=True)
class Figure:
    name: str
    value: float
    minimum: float = -math.inf
    maximum: float = math.inf

    def meets_target(self) -> bool:
        return self.minimum <= self.value <= self.maximum

    def format_text(self) -> str:
        text = f"{self.name} {round(self.value, 3):g}"
        target = f"at least {self.minimum:g}" if self.maximum == math.inf else f"at most {self.maximum:g}"
        return f"{text if self.meets_target() else f'**{text}**'} ({target})"
