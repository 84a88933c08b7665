"""For Meep: a wave crosses a long cell whose first quarter costs more than the vacuum beyond.

The first argument says what lies there: a "metal", or a "monitor" of the fields' spectrum. The others are where the
ranks' slices end, as shares of the cell's length.
"""

import sys
from typing import Any

import meep
from meep.materials import Al

LENGTH, WIDTH, PIXELS_A_UNIT, STEPS = 40, 5, 20, 15_000

cuts = [LENGTH * (float(word) - 0.5) for word in sys.argv[2:]]
slices: Any = len(cuts)
for rank, cut in reversed(list(enumerate(cuts))):
    slices = [(meep.X, cut), rank, slices]
# A slice pays for the metal everywhere if it touches any, so the metal stops short of the first cut.
size, centre = meep.Vector3(LENGTH / 4 - 1, WIDTH), meep.Vector3(-3 / 8 * LENGTH)
metal = [meep.Block(size, center=centre, material=Al)] if sys.argv[1] == "metal" else []
simulation = meep.Simulation(meep.Vector3(LENGTH, WIDTH), PIXELS_A_UNIT, metal, eps_averaging=False, Courant=0.25,
                             sources=[meep.Source(meep.ContinuousSource(1), meep.Ez, meep.Vector3())],
                             chunk_layout=meep.BinaryPartition(data=slices))
if not metal:
    simulation.add_dft_fields([meep.Ez], 1, 1, 4, center=centre, size=size, decimation_factor=1)
simulation.run(until=0)
for _ in range(STEPS):
    simulation.fields.step()
