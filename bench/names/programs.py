"""Inputs for four real programs, as Debian packs them. Each takes four cores, and runs until it is ended."""

import shutil
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

LIBRARIES = Path("/usr/lib/x86_64-linux-gnu")


@dataclass
class Program:
    command: list[str]
    library: Path  # Where the functions lie that may be slowed.
    ranks: int = 4
    threads: int = 1
    variables: dict[str, str] = field(default_factory=dict)


def lammps(folder: Path) -> Program:
    (folder / "in.melt").write_text("""units lj
atom_style charge
lattice fcc 0.8442
region box block 0 20 0 20 0 20
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 1.4 1
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0
fix move all nve
fix bath all langevin 1.4 1.4 1.0 1
fix still all momentum 1 linear 1 1 1
fix pull all spring/self 0.01
neigh_modify every 1 delay 0 check yes
run 100000000
""")
    return Program(["lmp", "-in", "in.melt", "-log", "none"], LIBRARIES / "liblammps.so.0")


def gromacs(folder: Path) -> Program:
    (folder / "topol.top").write_text(
        '#include "oplsaa.ff/forcefield.itp"\n#include "oplsaa.ff/spce.itp"\n[ system ]\nwater\n[ molecules ]\n')
    (folder / "md.mdp").write_text("nsteps=-1\ndt=0.001\ncoulombtype=PME\ntcoupl=v-rescale\ntc-grps=System\n"
                                   "tau-t=0.1\nref-t=300\nnstlog=0\nnstenergy=0\n")
    subprocess.run("gmx solvate -cs spc216.gro -box 6 6 6 -o water.gro -p topol.top && gmx grompp -f md.mdp"
                   " -c water.gro -maxwarn 3", shell=True, cwd=folder, check=True, capture_output=True)
    command = ["gmx_mpi", "mdrun", "-ntomp", "2", "-dlb", "no", "-notunepme", "-pin", "off", "-nobackup"]
    return Program(command, LIBRARIES / "libgromacs_mpi.so.7", ranks=2, threads=2)


def meep(folder: Path) -> Program:
    (folder / "guide.py").write_text("""import meep as mp
simulation = mp.Simulation(
    cell_size=mp.Vector3(8, 8, 4), resolution=14, boundary_layers=[mp.PML(1)],
    geometry=[mp.Block(mp.Vector3(mp.inf, 1, 1), material=mp.Medium(
        epsilon=4, E_susceptibilities=[mp.LorentzianSusceptibility(frequency=1.1, gamma=0.1, sigma=0.5)]))],
    sources=[mp.Source(mp.ContinuousSource(0.3), mp.Ez, mp.Vector3(), size=mp.Vector3(0, 5, 2))])
simulation.add_flux(0.3, 0.1, 20, *[mp.FluxRegion(mp.Vector3(x), size=mp.Vector3(0, 6, 2)) for x in (-2, 2)])
simulation.run(until=1e9)
""")
    return Program(["/usr/bin/python3", "guide.py"], LIBRARIES / "libmeep.so.30")


def openfoam(folder: Path) -> Program:
    walls = "lid {{type {}}} walls {{type {}}}"
    files = {
        "system/blockMeshDict": """vertices ((0 0 0) (1 0 0) (1 1 0) (0 1 0) (0 0 1) (1 0 1) (1 1 1) (0 1 1));
            blocks (hex (0 1 2 3 4 5 6 7) (40 40 40) simpleGrading (1 1 1));
            boundary (lid {type wall; faces ((3 7 6 2));}
                      walls {type wall; faces ((0 4 7 3) (2 6 5 1) (1 5 4 0) (0 3 2 1) (4 5 6 7));});""",
        "system/controlDict": "startFrom startTime; startTime 0; stopAt endTime; endTime 1e6; deltaT 0.005;"
                              "writeControl timeStep; writeInterval 1000000000; runTimeModifiable false;",
        "system/decomposeParDict": "numberOfSubdomains 4; method simple; coeffs {n (2 2 1);}",
        "system/fvSchemes": """ddtSchemes {default Euler;} gradSchemes {default Gauss linear;}
            divSchemes {default Gauss linear;} laplacianSchemes {default Gauss linear orthogonal;}
            interpolationSchemes {default linear;} snGradSchemes {default orthogonal;}""",
        "system/fvSolution": """solvers {"p.*" {solver PCG; preconditioner DIC; tolerance 0; maxIter 20;}
            U {solver smoothSolver; smoother symGaussSeidel; tolerance 0; maxIter 2;}}
            PISO {nCorrectors 2; pRefCell 0; pRefValue 0;}""",
        "constant/transportProperties": "nu 0.01;",
        "0/U": "dimensions [0 1 -1 0 0 0 0]; internalField uniform (0 0 0); boundaryField {%s}"
               % walls.format("fixedValue; value uniform (1 0 0);", "noSlip;"),
        "0/p": "dimensions [0 2 -2 0 0 0 0]; internalField uniform 0; boundaryField {%s}"
               % walls.format("zeroGradient;", "zeroGradient;"),
    }
    for name, text in files.items():
        kind = {"0/U": "volVectorField", "0/p": "volScalarField"}.get(name, "dictionary")
        (folder / name).parent.mkdir(exist_ok=True)
        header = f"FoamFile {{version 2.0; format ascii; class {kind}; object {Path(name).name};}}"
        (folder / name).write_text(f"{header}\n{text}\n")
    variables = {"WM_PROJECT_DIR": "/usr/share/openfoam"}
    for tool in ["blockMesh", "decomposePar"]:
        subprocess.run([str(shutil.which(tool))], cwd=folder, env=variables, check=True, capture_output=True)
    return Program(["icoFoam", "-parallel"], Path("/usr/lib/libOpenFOAM.so"), variables=variables)


PROGRAMS = {make.__name__: make for make in [lammps, gromacs, meep, openfoam]}
