# shellcheck shell=sh
# Forks the processes of a sandbox, prints their PIDs and exits. That makes them children of the
# worker, their subreaper, which so gets the command's exact wait status with no process in between.
#
# $1            the directory against which the mount table's relative paths resolve, or empty if
#               this script is not in new namespaces
# $2            the new root directory, or empty
# $3            the working directory
# $4...         the program and its arguments
# descriptor 0  the mount table
# descriptor 3  the gate: the program starts when a line arrives
# descriptor 4  a pipe that is closed when the worker dies
# descriptor 5  cgroup.procs of the sandbox's cgroup, or /dev/null
# descriptors 6, 7 and 8  the program's standard input, output and error
# descriptor 9  if open, a file with a shell command that is too long for an argument

if [ -n "$1" ]; then
  # The first child is PID 1. Ignoring SIGCHLD reaps orphans, and its exit kills the namespace.
  env --ignore-signal=CHLD cat <&4 >/dev/null 2>&1 3<&- 4<&- 5>&- 6<&- 7>&- 8>&- 9<&- &
  echo "init $!"
  cd "$1" && mount --all --no-mtab --no-canonicalize --internal-only --fstab /proc/self/fd/0 || exit
fi
if [ -n "$2" ]; then
  pivot_root "$2" "$2/.host" || exit
fi
cd "$3" || exit
shift 3

{ read -r _ <&3 && exec "$@" <&6 >&7 2>&8 3<&- 4<&- 5>&- 6<&- 7>&- 8>&-; } &
echo "main $!"
echo "$!" >&5
