/* A small adaptive-mesh ocean model on p4est. A patch of warm water drifts through a periodic sea,
 * and the mesh is refined under it. The processes that own the patch get most of the cells, unless
 * the mesh is partitioned again after each regrid.
 *
 *     mpicc -O2 eddy.c $(pkg-config --cflags --libs laggard-mpi) -lp4est -lsc -lm -o eddy
 *     laggard run --out fixed.lag -- mpirun -n 4 ./eddy
 *     laggard report fixed.lag
 *     laggard run --out repartitioned.lag -- mpirun -n 4 ./eddy --repartition
 *     laggard diff fixed.lag repartitioned.lag
 *
 * --repartition=N does so only every N steps. --weights=FILE partitions once, at the start, by what
 * `laggard export --format weights` says of a run without either. --steps=N sets the run's length.
 *
 * The MPI library starts the recorder, and keeps the waits inside p4est out of the work regions.
 */
#include <getopt.h>
#include <laggard/laggard.h>
#include <p4est_extended.h>
#include <p4est_iterate.h>

enum { kRegridEvery = 10, kCoarsest = 6, kFinest = 9, kLayers = 48 };

static const double kCurrent[2] = {1.0, 0.4};
static const double kTimeStep = 0.6 / (1 << kFinest);

typedef struct {
  double warmth; /* At the surface, where the current carries it. */
  double inflow;
  double column[kLayers];
} Cell;

static Cell* cell_of(p4est_quadrant_t* quadrant) { return quadrant->p.user_data; }
static double width_of(const p4est_quadrant_t* quadrant) { return ldexp(1, -quadrant->level); }

/* ---- The mesh ---- */

static void start_cell(p4est_t* mesh, p4est_topidx_t tree, p4est_quadrant_t* quadrant) {
  (void)mesh, (void)tree;
  const double x = (double)quadrant->x / P4EST_ROOT_LEN + width_of(quadrant) / 2;
  const double y = (double)quadrant->y / P4EST_ROOT_LEN + width_of(quadrant) / 2;
  *cell_of(quadrant) = (Cell){.warmth = exp(-pow(hypot(x - 0.2, y - 0.2) / 0.08, 2))};
}

static int is_warm(p4est_t* mesh, p4est_topidx_t tree, p4est_quadrant_t* quadrant) {
  (void)mesh, (void)tree;
  return cell_of(quadrant)->warmth > 0.1;
}

static int have_cooled(p4est_t* mesh, p4est_topidx_t tree, p4est_quadrant_t* family[]) {
  (void)mesh, (void)tree;
  for (int i = 0; i < P4EST_CHILDREN; ++i) {
    if (cell_of(family[i])->warmth > 0.05) return 0;
  }
  return family[0]->level > kCoarsest;
}

/* New cells take the mean of those that they replace, which conserves heat. */
static void replace_cells(p4est_t* mesh, p4est_topidx_t tree, int old_count,
                          p4est_quadrant_t* old[], int new_count, p4est_quadrant_t* new[]) {
  (void)mesh, (void)tree;
  Cell mean = {0};
  for (int i = 0; i < old_count; ++i) {
    mean.warmth += cell_of(old[i])->warmth / old_count;
    for (int k = 0; k < kLayers; ++k) mean.column[k] += cell_of(old[i])->column[k] / old_count;
  }
  for (int i = 0; i < new_count; ++i) *cell_of(new[i]) = mean;
}

static void regrid(p4est_t* mesh) {
  p4est_refine_ext(mesh, 0, kFinest, is_warm, NULL, replace_cells);
  p4est_coarsen_ext(mesh, 0, 0, have_cooled, NULL, replace_cells);
  p4est_balance_ext(mesh, P4EST_CONNECT_FACE, NULL, replace_cells);
}

static int own_weight(p4est_t* mesh, p4est_topidx_t tree, p4est_quadrant_t* quadrant) {
  (void)tree, (void)quadrant;
  return *(int*)mesh->user_pointer;
}

/* Ranks start with equally many cells, so a rank's weight serves for each of its cells. */
static void partition_by_weights(p4est_t* mesh, const char* path) {
  FILE* file = fopen(path, "r");
  int weight = 0;
  for (int rank = 0; rank <= mesh->mpirank; ++rank)
    SC_CHECK_ABORT(file != NULL && fscanf(file, "%d", &weight) == 1, "a rank has no weight");
  fclose(file);
  mesh->user_pointer = &weight;
  p4est_partition(mesh, 1, own_weight);
  mesh->user_pointer = NULL;
}

/* ---- The physics ---- */

/* The cell behind one half of a face. A large cell lies behind both. */
static Cell* cell_behind(p4est_iter_face_side_t* side, int half, Cell* ghosts) {
  if (side->is_hanging) {
    return side->is.hanging.is_ghost[half] ? &ghosts[side->is.hanging.quadid[half]]
                                           : cell_of(side->is.hanging.quad[half]);
  }
  return side->is.full.is_ghost ? &ghosts[side->is.full.quadid] : cell_of(side->is.full.quad);
}

/* First-order upwind. The current runs toward higher x and y. */
static void carry_across_face(p4est_iter_face_info_t* face, void* ghosts) {
  p4est_iter_face_side_t* sides = (p4est_iter_face_side_t*)face->sides.array;
  const int upwind = sides[0].face % 2 == 1 ? 0 : 1;
  const double half_width = width_of(sides[sides[0].is_hanging ? 1 : 0].is.full.quad) / 2;
  for (int half = 0; half < 2; ++half) {
    Cell* from = cell_behind(&sides[upwind], half, ghosts);
    const double flux = kCurrent[sides[0].face / 2] * from->warmth * half_width;
    from->inflow -= flux;
    cell_behind(&sides[1 - upwind], half, ghosts)->inflow += flux;
  }
}

static void apply_inflow(p4est_iter_volume_info_t* volume, void* unused) {
  (void)unused;
  Cell* cell = cell_of(volume->quad);
  cell->warmth += kTimeStep * cell->inflow / pow(width_of(volume->quad), 2);
  cell->inflow = 0;
}

/* Mixes the surface's warmth downward, more slowly where the water is layered. */
static void mix_column(p4est_iter_volume_info_t* volume, void* unused) {
  (void)unused;
  Cell* cell = cell_of(volume->quad);
  double above = 10 + cell->warmth;
  for (int k = 0; k < kLayers; ++k) {
    const double contrast = above - cell->column[k];
    above = cell->column[k] += 0.4 * contrast / sqrt(1 + 5 * fabs(contrast));
  }
}

typedef struct {
  int steps;
  int repartition_every; /* Zero for never. */
  const char* weights;
} Options;

static Options read_options(int argc, char** argv) {
  const struct option known[] = {{"steps", required_argument, NULL, 's'},
                                 {"repartition", optional_argument, NULL, 'r'},
                                 {"weights", required_argument, NULL, 'w'},
                                 {0}};
  Options options = {.steps = 120};
  for (int key; (key = getopt_long(argc, argv, "", known, NULL)) != -1;) {
    SC_CHECK_ABORT(key != '?', "the options are --steps, --repartition and --weights");
    if (optarg == NULL) { /* Only --repartition may come without a value. */
      options.repartition_every = kRegridEvery;
      continue;
    }
    if (key == 's') options.steps = atoi(optarg);
    if (key == 'r') options.repartition_every = atoi(optarg);
    if (key == 'w') options.weights = optarg;
  }
  return options;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const Options options = read_options(argc, argv);
  const int regridding = laggard_region("regrid", LAGGARD_WORK);
  const int partitioning = laggard_region("partition", LAGGARD_WORK);
  const int halo = laggard_region("halo", LAGGARD_WORK);
  const int advection = laggard_region("advection", LAGGARD_WORK);
  const int mixing = laggard_region("vertical mixing", LAGGARD_WORK);

  p4est_init(NULL, SC_LP_ERROR);
  p4est_connectivity_t* sea = p4est_connectivity_new_periodic();
  p4est_t* mesh =
      p4est_new_ext(MPI_COMM_WORLD, sea, 0, kCoarsest, 1, sizeof(Cell), start_cell, NULL);
  if (options.weights != NULL) partition_by_weights(mesh, options.weights);
  p4est_ghost_t* ghost_layer = NULL;
  Cell* ghosts = NULL;

  for (int step = 0; step < options.steps; ++step) {
    if (step % kRegridEvery == 0) {
      laggard_begin(regridding);
      regrid(mesh);
      if (options.repartition_every > 0 && step % options.repartition_every < kRegridEvery) {
        laggard_begin(partitioning);
        p4est_partition(mesh, 1, NULL);
        laggard_end(partitioning);
      }
      if (ghost_layer != NULL) p4est_ghost_destroy(ghost_layer);
      ghost_layer = p4est_ghost_new(mesh, P4EST_CONNECT_FULL);
      ghosts = P4EST_REALLOC(ghosts, Cell, ghost_layer->ghosts.elem_count);
      laggard_end(regridding);
    }

    laggard_begin(halo);
    p4est_ghost_exchange_data(mesh, ghost_layer, ghosts);
    laggard_end(halo);

    laggard_begin(advection);
    p4est_iterate(mesh, ghost_layer, ghosts, NULL, carry_across_face, NULL);
    p4est_iterate(mesh, NULL, NULL, apply_inflow, NULL, NULL);
    laggard_end(advection);

    laggard_begin(mixing);
    p4est_iterate(mesh, NULL, NULL, mix_column, NULL, NULL);
    laggard_end(mixing);

    laggard_step();
  }

  printf("rank %d ends with %d cells\n", mesh->mpirank, (int)mesh->local_num_quadrants);
  P4EST_FREE(ghosts);
  p4est_ghost_destroy(ghost_layer);
  p4est_destroy(mesh);
  p4est_connectivity_destroy(sea);
  MPI_Finalize();
  return 0;
}
