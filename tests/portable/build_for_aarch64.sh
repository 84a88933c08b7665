#!/bin/bash
# Cross-compiles the program, its libraries and the codec's tests into build-aarch64, against
# Debian's arm64 libraries. These are unpacked there, so the machine's own stay as they are.
set -euo pipefail
cd "$(dirname "$0")/../.."
build=$PWD/build-aarch64
root=$build/root

mapfile -t libraries < <(grep -h -- '-dev$' packages/build.txt && echo libgmock-dev)
if [ "$(cat "$root/list" 2>/dev/null)" != "${libraries[*]}" ]; then
  rm -rf "$build"
  mkdir -p "$build/apt/"{lists,archives}/partial "$root"
  apt=(apt-get -qq -o APT::Architecture=arm64 -o APT::Architectures=arm64 -o APT::Sandbox::User="$(id -un)"
    -o Dir::State="$build/apt" -o Dir::State::status=/dev/null -o Dir::Cache="$build/apt" -o Debug::NoLocking=1)
  "${apt[@]}" update
  "${apt[@]}" install --download-only --no-install-recommends "${libraries[@]}"
  rm "$build"/apt/archives/libc6*.deb # The compiler has its own.
  for package in "$build"/apt/archives/*.deb; do dpkg-deb --extract "$package" "$root"; done
  find "$root" -lname '/*' -printf '%l\0%p\0' | while read -rd '' target && read -rd '' link; do
    ln -sfn "$root$target" "$link"
  done
  rm -r "$build/apt"
  echo "${libraries[*]}" >"$root/list"
fi

PKG_CONFIG_LIBDIR=$root/usr/lib/aarch64-linux-gnu/pkgconfig:$root/usr/share/pkgconfig \
  cmake -S . -B "$build" -G Ninja --log-level=WARNING -DLAGGARD_FORTRAN=OFF -DLAGGARD_BENCH=OFF \
  -DCMAKE_SYSTEM_NAME=Linux -DCMAKE_SYSTEM_PROCESSOR=aarch64 -DCMAKE_SYSROOT="$root" \
  -DCMAKE_C_COMPILER=aarch64-linux-gnu-gcc -DCMAKE_CXX_COMPILER=aarch64-linux-gnu-g++ \
  -DCMAKE_FIND_ROOT_PATH_MODE_{INCLUDE,LIBRARY,PACKAGE}=ONLY -DCMAKE_FIND_ROOT_PATH_MODE_PROGRAM=NEVER
cmake --build "$build" --target laggard laggard_mpi laggard_kokkos codec_test

for program in laggard codec_test; do
  cat >"$build/emulated_$program" <<END
#!/bin/sh
exec qemu-aarch64 -L /usr/aarch64-linux-gnu \\
  -E LD_LIBRARY_PATH="$root/usr/lib/aarch64-linux-gnu:$root/lib/aarch64-linux-gnu" "$build/$program" "\$@"
END
  chmod +x "$build/emulated_$program"
done
