# shellcheck shell=sh
# Kills a worker's executing sandboxes at its deadline, and all of them when it dies.
#
# $1            a regular expression that matches the tag of any sandbox of the worker
# descriptor 0  a pipe that delivers one line at start-up and is closed when the worker dies
# descriptor 3  a timerfd that expires at the deadline and periodically after it
# descriptor 4  the tags of the sandboxes that may be executing, one per line
# descriptor 5  the log of killed tags
# descriptor 6  a socket whose queue holds files that must stay open while a sandbox exists

# Kills the process groups of the processes whose limits files are in $1. A group is killed
# atomically with respect to fork, and never spans sandboxes. Unlike the file stat, status does not
# wait for a starved process to finish its exec, during which the other sandboxes would execute.
kill_groups() {
  for file in $1; do
    echo "${file%limits}status"
  done | xargs grep -h ^NSpgid: | while read -r _ group _; do
    [ "$group" -gt 1 ] && kill -KILL "-$group"
  done
}

# Kills the processes whose tag matches a line of $1. Zombies keep their tags, so this ends when a
# scan finds nothing new. A killed process cannot fork.
kill_tagged() {
  previous=
  while
    files=$(echo [0-9]*/limits | xargs grep -l -e "$1")
    [ "$files" != "$previous" ]
  do
    kill_groups "$files"
    previous=$files
  done
}

# An expired timer repeats within a second, so a later expiry means that the lease has been renewed.
is_renewed() {
  grep -q '^it_value: ([1-9]' self/fdinfo/3
}

cd /proc && read -r _ || exit

exec 7<&0
{
  while read -r _ <&7; do :; done
  kill_tagged "$1"
  kill -KILL 0
} &

# This loop runs in the worker's own child, which the worker restarts if it exits.
while dd bs=8 count=1 <&3; do
  # This script may have been delayed until after a renewal, and the table changes with that.
  if tags=$(grep -a -x '[0-9]\{18\}' self/fd/4) && ! is_renewed; then
    echo "$tags" >>self/fd/5
    kill_tagged "$tags"
  fi
done
