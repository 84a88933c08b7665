// A slow, strong model of a timing grid, to see how small a bounded-error code could be.
//
//   g++ -std=c++20 -Ofast -march=native -mprefer-vector-width=512 mixer.cc -o mixer
//   mixer SET.npy waits=5,10 [name=value...]
//
// Two ridge regressions and a small network predict a mixture of logistics for each value, from the
// exact lists and sums and from values already decoded. Cells of two tolerances are laid where
// their entropy is least. It sums ideal code lengths, and checks every value's bound. Nothing is
// trained on a value before that value is scored. The options are at the top of main().
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <map>
#include <numeric>
#include <optional>
#include <random>
#include <sstream>
#include <string>
#include <vector>
using std::vector;
using Line = vector<float>;

#ifndef H1
#define H1 64
#endif
#ifndef H2
#define H2 32
#endif
constexpr int kShared = 80, kOutputs = 16, kParts = 3, kCell = 16, kBlock = 64, kHost = 7,
              kGrid = 464;
std::map<std::string, std::string> options;
double option(const char* name, double usual) {
  return options.count(name) ? std::stod(options[name]) : usual;
}
vector<int> list_option(const char* name) {
  vector<int> list;
  std::stringstream text(options[name]);
  for (std::string word; std::getline(text, word, ',');) list.push_back(std::stoi(word));
  return list;
}
float clip(float x, float most) { return std::clamp(x, -most, most); }
float squash(float x) { return x / std::sqrt(1 + x * x / 25); }
float sigmoid(float x) { return 1 / (1 + std::exp(-clip(x, 30))); }
uint64_t mixed(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 + 1, x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}
std::mt19937 rng(1);

template <int N>
struct Layer {  // Its last row is the bias.
  int inputs, steps = 0;
  Line w, g, m, v, mean;
  Layer(int inputs, float spread) : inputs(inputs), w((inputs + 1) * N), g(w), m(w), v(w) {
    for (int i = 0; i < inputs * N; ++i) w[i] = spread * std::normal_distribution<float>()(rng);
    mean = w;
  }
  void add(const float* x, float* __restrict y, bool averaged) const {
    const float* p = averaged ? mean.data() : w.data();
    float sum[N];
    for (int j = 0; j < N; ++j) sum[j] = y[j] + p[inputs * N + j];
    for (int i = 0; i < inputs; ++i)
#pragma GCC unroll 8
      for (int j = 0; j < N; ++j) sum[j] += x[i] * p[i * N + j];
    std::copy_n(sum, N, y);
  }
  void back(const float* __restrict x, const float* __restrict dy, float* __restrict dx) {
    float* __restrict slope = g.data();
    for (int i = 0; i <= inputs; ++i) {
      const float a = i < inputs ? x[i] : 1;
      if (dx && i < inputs) dx[i] = a > 0 ? std::inner_product(dy, dy + N, &w[i * N], 0.F) : 0;
      if (a != 0)
        for (int j = 0; j < N; ++j) slope[i * N + j] += a * dy[j];
    }
  }
  void step(float rate, float decay) {
    const float bias = std::sqrt(1 - std::pow(0.995F, ++steps)),
                share = std::max(0.004F, 5.F / (steps + 5));
    for (size_t i = 0; i < w.size(); ++i) {
      m[i] += 0.1F * (g[i] - m[i]), v[i] += 0.005F * (g[i] * g[i] - v[i]), g[i] = 0;
      w[i] -= rate * (bias * m[i] / (std::sqrt(v[i]) + 1e-3F) + decay * w[i]);
      mean[i] += share * (w[i] - mean[i]);
    }
  }
};

// A sample's limits are relative to its linear prediction, in units of its line's scale.
struct Label {
  float low, high, ceiling;
};
struct Lesson {
  int region;
  Line features;
  vector<Label> labels;
};

struct Mixture {
  float weight[kParts], centre[kParts], steep[kParts];
  explicit Mixture(const float* out) {
    float sum = 0;
    for (int k = 0; k < kParts; ++k) {
      sum += weight[k] = std::exp(clip(out[k] - 1.2F * k, 15));
      centre[k] = out[9] + out[3 + k] + 0.1F * k * k;
      steep[k] = std::exp(std::clamp(out[10] + out[6 + k] + 1.8F - 0.7F * k, -3.F, 5.F));
    }
    for (float& one : weight) one /= sum;
  }
  // Adds `factor` times the slope of the log of the mass between two limits.
  void slope(float low, float high, float factor, float* d) const {
    float part[kParts], move[kParts], widen[kParts], mass = 1e-9F;
    for (int k = 0; k < kParts; ++k) {
      const float a = clip((low - centre[k]) * steep[k], 30),
                  b = clip((high - centre[k]) * steep[k], 30);
      const float sa = sigmoid(a), sb = sigmoid(b), na = sigmoid(-a), nb = sigmoid(-b);
      mass += part[k] = weight[k] * (a > 0 ? na - nb : sb - sa);
      move[k] = weight[k] * steep[k] * (sa * na - sb * nb),
      widen[k] = weight[k] * (b * sb * nb - a * sa * na);
    }
    for (int k = 0; k < kParts; ++k) {
      d[k] += factor * (part[k] / mass - weight[k]);
      d[3 + k] += factor * move[k] / mass, d[9] += factor * move[k] / mass;
      d[6 + k] += factor * widen[k] / mass, d[10] += factor * widen[k] / mass;
    }
  }
};

struct Network {
  int own_inputs;
  Layer<H1> shared{kShared, 0.1F};
  vector<Layer<H1>> own;
  Layer<H2> middle{H1, 0.15F};
  Layer<kOutputs> last{H2, 0.01F};
  float a[H1], b[H2], out[kOutputs];
  Network(int regions, int inputs) : own_inputs(inputs), own(regions, Layer<H1>(inputs, 0)) {}
  Mixture forward(int region, const float* f, bool averaged) {
    std::fill_n(a, H1, 0), std::fill_n(b, H2, 0), std::fill_n(out, kOutputs, 0);
    shared.add(f, a, averaged), own[region].add(f + kShared, a, averaged);
    for (float& x : a) x = std::max(x, 0.F);
    middle.add(a, b, averaged);
    for (float& x : b) x = std::max(x, 0.F);
    last.add(b, out, averaged);
    return Mixture(out);
  }
  // A batch of 64, from four lessons.
  void learn(const vector<Lesson>& lessons, bool newest, float rate, float decay, float own_decay) {
    vector<int> touched;
    for (int part = 0; part < 4; ++part) {
      const Lesson& lesson = newest && part == 0 ? lessons.back() : lessons[rng() % lessons.size()];
      for (int n = 0; n < 16; ++n) {
        const size_t i = rng() % lesson.labels.size();
        const float* f = &lesson.features[i * (kShared + own_inputs)];
        const Mixture mixture = forward(lesson.region, f, false);
        float d[kOutputs] = {}, db[H2], da[H1];
        mixture.slope(lesson.labels[i].low, lesson.labels[i].high, -1, d);
        mixture.slope(-1e6, lesson.labels[i].ceiling, 1, d);
        for (float& x : d) x = clip(x, 10);
        last.back(b, d, db), middle.back(a, db, da), shared.back(f, da, nullptr);
        own[lesson.region].back(f + kShared, da, nullptr);
      }
      if (!std::ranges::count(touched, lesson.region)) touched.push_back(lesson.region);
    }
    last.step(rate, decay), middle.step(rate, decay), shared.step(rate, decay);
    if (!options.count("save"))
      for (const int region : touched) own[region].step(rate, own_decay);
  }
  // save=FILE trains only what all regions share. load=FILE uses that on another set, and learns
  // nothing.
  void transfer(const std::string& path, bool saving) {
    std::fstream file(path, std::ios::binary | (saving ? std::ios::out : std::ios::in));
    for (Line* weights : {&shared.mean, &middle.mean, &last.mean}) {
      char* bytes = reinterpret_cast<char*>(weights->data());
      saving ? void(file.write(bytes, 4 * weights->size()))
             : void(file.read(bytes, 4 * weights->size()));
    }
  }
};

struct Ridge {
  int n;
  vector<double> xx, xy;
  Line w, fresh;
  explicit Ridge(int n) : n(n), xx(n * n), xy(n), w(n), fresh(n * n) {}
  float predict(const float* x) const { return std::inner_product(x, x + n, w.data(), 0.F); }
  void add(const float* __restrict x, float y, float weight) {
    for (int i = 0; i < n; ++i) {
      if (x[i] == 0) continue;
      xy[i] += weight * x[i] * y;
      for (int j = 0; j < n; ++j) fresh[i * n + j] += weight * x[i] * x[j];
    }
  }
  void solve(double keep, double stiffness) {
    for (int i = 0; i < n * n; ++i) xx[i] += fresh[i], fresh[i] = 0;
    vector<double> a = xx, y = xy;
    for (int i = 0; i < n; ++i) a[i * n + i] += stiffness;
    for (int c = 0; c < n; ++c)
      for (int r = c + 1; r < n; ++r) {
        const double share = a[c * n + r] / a[c * n + c];
        y[r] -= share * y[c];
        for (int j = r; j < n; ++j) a[r * n + j] -= share * a[c * n + j];
      }
    for (int r = n; r--;) {
      for (int j = r + 1; j < n; ++j) y[r] -= a[r * n + j] * w[j];
      w[r] = y[r] / a[r * n + r];
    }
    for (double& x : xx) x *= keep;
    for (double& x : xy) x *= keep;
  }
};

// A mixture on bins of an eighth of a tolerance. `below` has a cell's worth of padding at each end.
struct Bins {
  int count;
  float below[kGrid], mass[kGrid],
      entropy[kCell];  // mass[s] is of the cell of bins s - kCell ... s - 1.
  Bins(const Mixture& mix, int count, float zero, float width, float ceiling) : count(count) {
    float* cdf = below + kCell;
    std::fill_n(below, kGrid, 0);
    for (int k = 0; k < kParts; ++k)
      for (int j = 0; j < (count + 16) / 16 * 16; ++j)
        cdf[j] += mix.weight[k] *
                  sigmoid((std::min(zero + j * width, ceiling) - mix.centre[k]) * mix.steep[k]);
    const float share = 1 / (cdf[count] + 1e-20F), even = 1e-4F;
    for (int j = 1; j <= count; ++j) cdf[j] = cdf[j] * share * (1 - even) + even * j / count;
    cdf[0] = 0, std::fill(cdf + count, below + kGrid, 1.F), std::fill_n(entropy, kCell, 0);
    for (int s = 0; s < count + kCell; s += kCell)
      for (int o = 0; o < kCell; ++o) {
        const float p = mass[s + o] = std::max(below[s + o + kCell] - below[s + o], 1e-9F);
        entropy[o] -= p * std::log2(p);
      }
  }
  float mean_bin(int from, int to) const {
    double sum = 0, moment = 0;
    for (int j = std::max(from, 0); j < std::min(to, count); ++j) {
      const double p = std::max(below[kCell + j + 1] - below[kCell + j], 0.F) + 1e-9;
      sum += p, moment += p * (j + 0.5);
    }
    return moment / sum;
  }
  // Blahut and Arimoto's iteration: the bits of the best vector code that holds the bound.
  float ideal_bits(int bin) const {
    vector<double> q(mass, mass + count + kCell), sums(q.size() + 1), ratios(q.size() + kCell + 1);
    const auto cover = [&](int j) { return sums[j + kCell + 1] - sums[j + 1] + 1e-12; };
    for (int round = 0;; ++round) {
      std::partial_sum(q.begin(), q.end(), sums.begin() + 1);
      if (round == 300) return -std::log2(cover(bin) / sums.back());
      for (size_t j = 0; j < q.size(); ++j)
        ratios[kCell + j + 1] =
            ratios[kCell + j] +
            (int(j) < count ? std::max(below[kCell + j + 1] - below[kCell + j], 1e-9F) / cover(j)
                            : 0);
      for (size_t s = 0; s < q.size(); ++s) q[s] *= ratios[s + kCell] - ratios[s];
    }
  }
};

// A real range coder, to show that the model needs nothing that a reader lacks.
struct Coder {
  vector<uint8_t> bytes;
  bool reading = false;
  size_t taken = 0;
  uint64_t low = 0, range = uint64_t{1} << 48;  // For a reader, `low` is the code less the low end.
  void start_reading() {
    for (reading = true; taken < 6;) low = low << 8 | bytes[taken++];
  }
  int code(const Bins& bins, int first, int cell) {
    const auto share = [&](int s) -> uint64_t { return 1 + bins.mass[s] * 0x1p24F; };
    uint64_t whole = 0, start = 0;
    for (int s = first; s < bins.count + kCell; s += kCell) whole += share(s);
    range /= whole;
    int s = first;
    for (; reading ? (start + share(s)) * range <= low : s < cell; s += kCell) start += share(s);
    reading ? low -= start* range : low += start * range;
    for (range *= share(s); range < uint64_t{1} << 40; range <<= 8) shift();
    return s;
  }
  void shift() {
    if (reading) return void(low = low << 8 | bytes[taken++]);
    if (low >> 48)
      for (size_t i = bytes.size(); !++bytes[--i];) {
      }
    bytes.push_back(low >> 40), low = low << 24 >> 16;
  }
};

struct Facts {
  double tolerance, ceiling, mean, scale, most;
  vector<char> listed;
  bool coded;
};
// What is known of each rank in a region, in units of the scales of its lines.
struct Memory {
  int count = 0;
  double scale = 1;
  Line ns, z, z2, surprise, fast, slow, all, robust, miss, low;
  explicit Memory(int n)
      : ns(n),
        z(n),
        z2(n),
        surprise(n),
        fast(n),
        slow(n),
        all(n),
        robust(n),
        miss(n, 0.4F),
        low(n) {}
};
// One way of coding a line so far.
struct Path {
  Line z, innovation;
  vector<short> cells;
  double bits = 0, due = 0, recent = 0, recent_size = 0.4;
  uint64_t state = 0;
};

int main(int argc, char** argv) {
  for (int i = 2; i < argc; ++i) {
    const std::string word = argv[i];
    options[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  const vector<int> waits = list_option("waits"), given_order = list_option("order");
  vector<int> lags = list_option("lags");  // The process grid's two strides.
  lags.resize(2, 3);
  const double window_share = option("window", 0.02), region_share = option("region", 1);
  const bool oracle =
      option("oracle", 0);  // Predict from the exact past: for a floor, not decodable.
  const bool ideal = option("ideal", 0);  // Also estimate the bits of a perfect vector quantiser.
  const bool frozen =
      option("frozen", 0);  // Train on block 1's exact values, as a writer that sends weights.
  const bool forget =
      option("forget", 0);  // 1: ranks' state starts afresh in each block. 2: weights too.
  const bool use_sums = option("sums", 1), use_hosts = option("hosts", 1),
             use_others = option("others", 1);
  const bool use_around =
      option("around", 1);  // Neighbours' and host-mates' values in other regions.
  const bool use_means =
      option("means", 1);  // A decoded value counts as its cell's mean, not its middle.
  const bool fixed_cells = option("fixed", 0);
  const bool centred = option("centred", 0);  // Lay cells around the peak, with no search.
  const int beam = option("beam", 1);         // Trellis search, in block 2.
  const double bits_a_choice = option("choice", 8), sharpness = option("sharp", 30),
               tilt = option("tilt", 1);
  const int batches = option("batches", 40);  // After each line.
  const float rate = option("rate", 0.002), decay = option("decay", 0.05),
              own_decay = option("own_decay", 1);

  std::ifstream file(argv[1], std::ios::binary);
  std::string header;
  std::getline(file.ignore(10), header);
  int steps, n, regions;
  std::sscanf(header.c_str() + header.find('('), "(%d, %d, %d", &steps, &n, &regions);
  vector<uint32_t> grid(size_t(steps) * n * regions);
  file.read(reinterpret_cast<char*>(grid.data()), 4 * grid.size());
  const auto truth = [&](int w, int r, int i) -> double {
    return grid[(size_t(w) * n + i) * regions + r];
  };
  const auto is_wait = [&](int r) { return std::ranges::count(waits, r) > 0; };

  vector<vector<Facts>> facts(steps, vector<Facts>(regions));
  vector<int> lines(regions), order(regions), ranks(n);
  for (int w = 0; w < steps; ++w) {
    const double most = *std::max_element(&grid[size_t(w) * n * regions],
                                          &grid[size_t(w) * n * regions] + n * regions);
    for (int r = 0; r < regions; ++r) {
      Facts& it = facts[w][r];
      std::iota(ranks.begin(), ranks.end(), 0), it.listed.resize(n);
      std::ranges::stable_sort(ranks,
                               [&](int a, int b) { return truth(w, r, a) > truth(w, r, b); });
      for (int k = 0; k < n; ++k)
        k < 10 ? it.listed[ranks[k]] = 1 : it.mean += truth(w, r, ranks[k]) / (n - 10);
      it.most = truth(w, r, ranks[0]), it.ceiling = truth(w, r, ranks[9]);
      it.tolerance = std::floor(std::min(window_share * most, region_share * it.most));
      it.scale = std::max({0.5 * (it.ceiling - it.mean), 0.25 * it.tolerance, 1.0});
      lines[r] += it.coded = it.ceiling > 2 * it.tolerance && it.tolerance > 0;
    }
  }
  // write=FILE stores the cells. read=FILE decodes them, with all unlisted values wiped.
  const vector<uint32_t> original = grid;
  std::optional<Coder> coder;
  if (options.count("write") || options.count("read")) coder.emplace();
  if (options.count("read")) {
    std::ifstream stored(options["read"], std::ios::binary);
    coder->bytes.assign(std::istreambuf_iterator<char>(stored), {}), coder->start_reading();
    for (size_t k = 0; k < grid.size(); ++k)
      grid[k] *= facts[k / regions / n][k % regions].listed[k / regions % n];
  }
  std::iota(order.begin(), order.end(), 0);
  vector<int> others = order;
  std::ranges::stable_sort(order, {}, [&](int r) {
    return std::pair(std::ranges::find(given_order, r) == given_order.end()
                         ? -1
                         : std::ranges::find(given_order, r) - given_order.begin(),
                     is_wait(r));
  });
  std::erase_if(others, [&](int r) { return lines[r] < 8; });
  const int kPast = 20, kBeside = 12, own_inputs = 4 * others.size(), width = kShared + own_inputs,
            linear = kPast + own_inputs;

  // inputs=N shows the network only the first N of these.
  const int kBest[] = {36, 33, 34, 42, 43, 44, 45, 58, 32, 35, 46, 55, 59, 20, 1,  6,
                       3,  4,  12, 13, 16, 29, 37, 39, 47, 51, 52, 53, 56, 61, 73, 74};
  Line shown(width, !options.count("inputs"));
  for (int k = 0; k < option("inputs", 0); ++k) shown[kBest[k]] = 1;
  Network network(regions, own_inputs);
  const bool loaded = options.count("load");
  if (loaded) network.transfer(options["load"], false);
  vector<Ridge> first(regions, Ridge(linear)), second(regions, Ridge(kBeside));
  vector<Memory> memory(regions, Memory(n));
  vector<Lesson> lessons;
  Line sum(n), last_sum(n), drift(n), pace(n), misses(n, 0.4F), x(n * linear), base(n), f(width);
  vector<vector<double>> bits(2, vector<double>(regions));
  double coded = 0, squares = 0, sampled[2] = {}, sampled_ideal[2] = {};
  const auto at = [&](const Line& line, int i) { return i >= 0 && i < n ? line[i] : 0.F; };
  const auto around = [&](const Line& line, int i) {
    return (at(line, i - 1) + at(line, i + 1) + at(line, i - lags[0]) + at(line, i + lags[0])) / 4;
  };
  const auto host_mean = [&](const Line& line, int i) {
    float total = 0;
    for (int j = i - i % kHost; j < i - i % kHost + kHost; ++j) total += at(line, j);
    return use_hosts * total / kHost;
  };

  for (int w = 0; w < steps; ++w) {
    const bool scored = w >= kBlock;
    if (w == kBlock && frozen && !loaded)
      for (int k = 0; k < 4000; ++k)
        network.learn(lessons, false, rate * 0.3F * (1 - k / 4000.F), decay, own_decay);
    if (w == kBlock && forget) {
      memory.assign(regions, Memory(n)), sum = drift = pace = Line(n), misses = Line(n, 0.4F);
      if (option("forget", 0) == 2)
        first.assign(regions, Ridge(linear)), second.assign(regions, Ridge(kBeside));
      if (option("forget", 0) == 2 && !loaded)
        network = Network(regions, own_inputs), lessons.clear();
    }
    for (int i = 0; i < n; ++i)
      last_sum[i] = sum[i], drift[i] = 0.8F * drift[i] + sum[i], sum[i] = 0;
    for (const int r : order) {
      const Facts& it = facts[w][r];
      Memory& own = memory[r];
      const float per = 1 / it.scale, bin = it.tolerance / (kCell / 2) * per, zero = -it.mean * per,
                  top = (it.ceiling - it.mean) * per;
      if (!it.coded) {
        for (int i = 0; i < n; ++i)
          sum[i] += own.ns[i] = it.listed[i] || oracle ? truth(w, r, i) - it.mean : 0;
        own.surprise = Line(n);
        continue;
      }
      const float sums = use_sums * per;
      for (int i = 0; i < n; ++i) {
        float* p = &x[i * linear];
        for (const float value : {1.F,
                                  own.z[i],
                                  own.z2[i],
                                  own.fast[i],
                                  own.slow[i],
                                  own.all[i],
                                  own.robust[i],
                                  own.low[i],
                                  own.surprise[i],
                                  pace[i],
                                  around(own.z, i),
                                  host_mean(own.z, i),
                                  squash(sum[i] * sums),
                                  squash(around(sum, i) * sums),
                                  squash(host_mean(sum, i) * sums),
                                  squash(last_sum[i] * sums),
                                  squash((last_sum[i] - own.ns[i]) * sums),
                                  squash(drift[i] * sums),
                                  squash(own.ns[i] * per),
                                  at(own.robust, i - 1)})
          *p++ = value;
        for (const int k : others) {
          const Memory& other = memory[k];
          for (const float value :
               {squash(other.ns[i] * per), other.surprise[i], squash(around(other.ns, i) * per),
                host_mean(other.surprise, i)})
            *p++ = use_others * value;
        }
        if (!use_around)
          for (int k = kPast; k < linear; k += 4) x[i * linear + k + 2] = x[i * linear + k + 3] = 0;
        base[i] = own.count ? first[r].predict(&x[i * linear]) : 0;
      }
      float beside[kBeside];
      // Fills `beside` and `f`, and returns the linear prediction.
      const auto features = [&](const Path& path, int i) {
        const auto off = [&](int lag) {
          return i >= lag ? clip(path.z[i - lag] - base[i - lag], 4) : 0.F;
        };
        const auto z = [&](int lag) { return i >= lag ? squash(path.z[i - lag]) : 0.F; };
        const int place = use_hosts ? i % kHost : 0;
        float mates = 0, mates_z = 0, mates_size = 0, mates_most = 0, mates_least = 0;
        for (int k = 1; k <= place; ++k) {
          mates += off(k), mates_z += z(k), mates_size += std::abs(off(k));
          mates_most = k > 1 ? std::max(mates_most, z(k)) : z(k),
          mates_least = k > 1 ? std::min(mates_least, z(k)) : z(k);
        }
        std::ranges::copy(
            std::initializer_list<float>{off(1), off(2), off(3), off(lags[0]), off(lags[1]),
                                         off(lags[0] - 1), off(lags[0] + 1), mates / (place + 1),
                                         place ? off(1) : 0, float(path.recent), off(2 * lags[0]),
                                         base[i]},
            beside);
        const float predicted = std::clamp(base[i] + second[r].predict(beside), zero, top);
        const auto end = [&](int lag) {
          return i >= lag ? squash(path.z[i - lag] + (sum[i - lag] - sum[i]) * sums - predicted)
                          : 0.F;
        };
        float* p = std::copy_n(beside, kBeside, std::copy_n(&x[i * linear], kPast, f.data()));
        for (const float value : {predicted,
                                  squash(predicted - zero),
                                  top - predicted,
                                  std::log(predicted - zero + 0.05F),
                                  std::log(bin * 8),
                                  std::log(-zero + 0.01F),
                                  std::log(float(it.most / it.ceiling)),
                                  clip(std::log(float(it.scale / own.scale)), 2),
                                  1.F / (own.count + 1),
                                  float(is_wait(r)),
                                  2 * own.miss[i],
                                  2 * misses[i],
                                  2 * float(path.recent_size),
                                  z(1) - predicted,
                                  z(2) - predicted,
                                  z(lags[0]) - predicted,
                                  z(lags[1]) - predicted,
                                  z(lags[0] - 1) - predicted,
                                  z(lags[0] + 1) - predicted,
                                  end(1),
                                  end(2),
                                  end(lags[0]),
                                  end(lags[1]),
                                  at(path.innovation, i - 1),
                                  at(path.innovation, i - 2),
                                  at(path.innovation, i - lags[0]),
                                  std::abs(at(path.innovation, i - 1)),
                                  std::abs(off(1) - off(2)),
                                  std::abs(off(1) - off(lags[0])),
                                  std::abs(own.surprise[i]),
                                  float(use_hosts && place == 0),
                                  place / 3.F,
                                  mates_size / (place + 1),
                                  place ? mates_z / place - predicted : 0,
                                  place ? mates_most - predicted : 0,
                                  place ? mates_least - predicted : 0,
                                  2 * host_mean(own.miss, i),
                                  float(i % lags[0] == 0),
                                  float(i % lags[0] == lags[0] - 1),
                                  float(i < lags[0]),
                                  float(i % lags[1] < lags[0]),
                                  squash((at(sum, i + 1) - sum[i]) * sums),
                                  squash((at(sum, i - 1) - sum[i]) * sums),
                                  squash((at(sum, i + lags[0]) - sum[i]) * sums),
                                  squash((at(sum, i + lags[1]) - sum[i]) * sums),
                                  squash((at(sum, i - lags[0]) - sum[i]) * sums),
                                  squash((at(sum, i - lags[1]) - sum[i]) * sums),
                                  at(own.z, i - 1)})
          *p++ = value;
        if (p != f.data() + kShared) std::abort();
        std::copy_n(&x[i * linear + kPast], own_inputs, p);
        for (int k = 0; k < width; ++k) f[k] *= shown[k];
        return predicted;
      };
      const auto take = [&](Path& path, int i, float z, float predicted) {
        path.z[i] = z, path.innovation[i] = clip(z - predicted, 4);
        path.recent += 0.08 * (clip(z - base[i], 3) - path.recent),
            path.recent_size += 0.04 * (std::abs(path.innovation[i]) - path.recent_size);
      };
      const auto bin_of = [&](double ns) -> int {
        return int64_t(ns) * (kCell / 2) / int64_t(it.tolerance);
      };
      const int bin_count = bin_of(it.ceiling) + 1;

      const auto centred_cells = [&](const Mixture& mixture, float predicted) {
        float sum = 0, moment = 0;
        for (int k = 0; k < kParts; ++k) {
          const float share = mixture.weight[k] * std::min(mixture.steep[k], 0.5F / bin);
          sum += share, moment += share * mixture.centre[k];
        }
        return std::clamp<int>(std::lround((predicted + moment / sum - zero) / bin) + kCell / 2,
                               kCell, bin_count) %
               kCell;
      };

      // With a beam, a choice of one bit now and then reshuffles where the later cells lie.
      const bool trellis = beam > 1 && scored;
      const Path empty{Line(n), Line(n), vector<short>(n)};
      vector<Path> paths{empty};
      for (int i = 0; i < n; ++i) {
        const float exact = (truth(w, r, i) - it.mean) * per;
        vector<Path> next;
        for (Path& path : paths) {
          const float predicted = features(path, i);
          if (it.listed[i]) {
            take(path, i, exact, predicted), next.push_back(std::move(path));
            continue;
          }
          const Mixture mixture = network.forward(r, f.data(), true);
          const Bins bins(mixture, bin_count, zero - predicted, bin, top - predicted);
          const int best = fixed_cells ? 0
                           : centred   ? centred_cells(mixture, predicted)
                                       : std::ranges::min_element(bins.entropy) - bins.entropy;
          const int j = bin_of(truth(w, r, i));
          float odds[kCell], odds_sum = 0;
          for (int o = 0; o < kCell; ++o)
            odds_sum += odds[o] = std::exp(-sharpness * (bins.entropy[o] - bins.entropy[best]));
          const double worth = trellis ? std::min(bins.entropy[best], 1.2F) / bits_a_choice : 0;
          path.bits += worth, path.due += worth;  // Choices are paid for as they fall due.
          const int ways = path.due >= 1 ? 2 : 1;
          path.due -= ways - 1;
          for (int way = 0; way < ways; ++way) {
            Path child = path;
            int o = best;
            if (trellis) {
              float draw = (mixed(child.state + i) >> 40) * 0x1p-24F + 0.5F * way;
              draw = (draw - int(draw)) * odds_sum;
              for (o = 0; o < kCell - 1 && (draw -= odds[o]) > 0;) ++o;
              if (ways == 2) child.state = mixed(child.state + way + 1);
            }
            int s = j + 1 + ((o - j - 1) % kCell + kCell) % kCell;
            if (coder) s = coder->code(bins, o, s);
            double whole = 0;
            for (int t = o; t < bins.count + kCell; t += kCell)
              whole += trellis ? std::pow(bins.mass[t], tilt) : bins.mass[t];
            const double cost = std::log2(whole) - (trellis ? tilt : 1) * std::log2(bins.mass[s]);
            if (ideal && rng() % 8 == 0)
              sampled[scored] += cost, sampled_ideal[scored] += bins.ideal_bits(j);
            child.bits += cost, child.cells[i] = s;
            take(child, i,
                 oracle
                     ? exact
                     : zero + bin * (use_means
                                         ? bins.mean_bin(s - kCell, s)
                                         : (std::max(s - kCell, 0) + std::min(s, bin_count)) / 2.F),
                 predicted);
            next.push_back(std::move(child));
          }
        }
        if (int(next.size()) > beam) std::ranges::sort(next, {}, &Path::bits), next.resize(beam);
        paths = std::move(next);
      }
      const Path& chosen = *std::ranges::min_element(
          paths, {}, [](const Path& path) { return path.bits - path.due; });
      bits[scored][r] += chosen.bits - chosen.due;

      Lesson lesson{r};
      Path again = empty;
      for (int i = 0; i < n; ++i) {
        const float predicted = features(again, i), z = chosen.z[i];
        take(again, i, z, predicted);
        const float weight = 1 / std::max(std::abs(z - predicted) * 2, 1.F);
        first[r].add(&x[i * linear], z, 1 / std::max(std::abs(z - base[i]) * 2, 1.F));
        if (it.listed[i]) continue;
        second[r].add(beside, z - base[i], weight);
        const int s = chosen.cells[i];
        const double error =
            std::clamp((s - kCell / 2) * it.tolerance / (kCell / 2), 0.0, it.ceiling) -
            original[(size_t(w) * n + i) * regions + r];
        if (std::abs(error) > it.tolerance) return std::puts("A value is out of bounds"), 1;
        ++coded, squares += error * error / (it.tolerance * it.tolerance);
        const bool fine = oracle || frozen;
        const int from = fine ? bin_of(truth(w, r, i)) : s - kCell, to = fine ? from + 1 : s;
        lesson.labels.push_back({from <= 0 ? -1e6F : zero + from * bin - predicted,
                                 std::min(zero + to * bin, top) - predicted, top - predicted});
        lesson.features.insert(lesson.features.end(), f.begin(), f.end());
      }
      first[r].solve(0.98, 20), second[r].solve(0.95, 10);
      if (!(frozen && scored) && !loaded) {
        lessons.push_back(std::move(lesson));
        for (int k = 0; k < batches; ++k)
          network.learn(lessons, k < 8, rate / std::sqrt(1 + w / 16.F), decay, own_decay);
      }
      const float fresh = 1.F / ++own.count;
      for (int i = 0; i < n; ++i) {
        const float z = squash(chosen.z[i]), off = clip(z - own.slow[i], 4),
                    size = std::abs(chosen.innovation[i]);
        own.z2[i] = own.z[i], own.z[i] = z, own.surprise[i] = off;
        own.fast[i] += std::max(fresh, 0.3F) * (z - own.fast[i]),
            own.slow[i] += std::max(fresh, 0.08F) * (z - own.slow[i]);
        own.all[i] += fresh * (z - own.all[i]),
            own.robust[i] += std::max(fresh, 0.1F) * clip(z - own.robust[i], 0.3F + 4 * fresh);
        own.low[i] += std::max(fresh, z < own.low[i] ? 0.4F : 0.03F) * (z - own.low[i]);
        own.miss[i] += std::max(fresh / 2, 0.08F) * (size - own.miss[i]),
            misses[i] += 0.06F * (size - misses[i]);
        pace[i] += is_wait(r) ? 0 : 0.1F * (off - pace[i]);
        sum[i] += own.ns[i] = chosen.z[i] * it.scale;
      }
      own.scale = it.scale;
    }
  }
  if (options.count("save")) network.transfer(options["save"], true);
  const auto step_bytes = [&](int block) {
    return std::reduce(bits[block].begin(), bits[block].end()) / 8 /
           (block ? steps - kBlock : kBlock);
  };
  for (int i = 1; i < argc; ++i) std::printf("%s ", argv[i]);
  std::printf("=> block 1 %.1f, block 2 %.1f bytes a step; RMS %.2f tolerances", step_bytes(0),
              step_bytes(1), std::sqrt(squares / coded));
  if (ideal)
    std::printf("; ideal quantiser %.1f in block 2", step_bytes(1) * sampled_ideal[1] / sampled[1]);
  if (option("regions", 0))
    for (const int r : order)
      if (bits[1][r] > 0) std::printf(" %d:%.1f", r, bits[1][r] / 8 / (steps - kBlock));
  if (options.count("write")) {
    for (int k = 0; k < 6; ++k) coder->shift();
    std::ofstream(options["write"], std::ios::binary)
        .write(reinterpret_cast<char*>(coder->bytes.data()), coder->bytes.size());
    std::printf("; wrote %.1f bytes a step", 1.0 * coder->bytes.size() / steps);
  }
  std::puts("");
}
