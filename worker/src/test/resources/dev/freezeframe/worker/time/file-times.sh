#!/usr/bin/env bash
# Runs the tool that $1 names after a stop. Fails if it warns, fails or builds incorrectly.
set -eu
waits work >/dev/null
echo 'int main(void) { return 0; }' >main.c
touch log
case $1 in
  make)
    printf 'main: main.c\n\tcc -o main main.c\n' >Makefile
    make >log 2>&1
    make -q
    ;;
  ninja)
    # shellcheck disable=SC2016 # These are variables of Ninja.
    printf 'rule cc\n command = cc -o $out $in\nbuild main: cc main.c\n' >build.ninja
    ninja >log
    ninja | grep 'no work'
    sleep 0.1
    touch main.c
    ninja | grep cc
    ;;
  cmake)
    printf 'cmake_minimum_required(VERSION 3.13)\nproject(p C)\nadd_executable(main main.c)\n' >CMakeLists.txt
    cmake -S . -B build >log 2>&1
    cmake --build build >>log 2>&1
    ;;
  meson)
    printf "project('p', 'c')\nexecutable('main', 'main.c')\n" >meson.build
    meson setup build
    ninja -C build
    ;;
  tar)
    tar cf archive.tar main.c
    tar xf archive.tar 2>log
    ;;
  git)
    git init -q .
    git add main.c
    sed 's/0/1/' main.c >changed
    cat changed >main.c
    git status --porcelain | grep 'M main.c'
    ;;
  ccache)
    export CCACHE_DIR=$PWD/cache
    echo '#include "header.h"' >>main.c
    echo >header.h
    sleep 2.1
    ccache cc -c main.c
    ccache cc -c main.c
    ccache --print-stats | grep '^direct_cache_hit.1'
    ;;
  explicit_time)
    # An edit that has the time of the program's own clock must cause a rebuild.
    printf 'copy: main.c\n\tcp main.c copy\n' >Makefile
    make -s
    sleep 0.1
    echo '// edit' >>main.c
    touch -d "@$(date +%s.%N)" main.c
    make -s
    cmp main.c copy
    ;;
esac
! grep -iE 'future|skew' log
