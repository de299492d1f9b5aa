# shellcheck shell=sh
# Kills a worker's executing sandboxes at its deadline, and all of them when it dies.
#
# Between the deadline and the kill it uses only builtins. A fork or an exec can fail, and like an
# exit it needs the locks of mapped files, which a starved task can hold for many seconds.
#
# $1            a regular expression that matches the tag of any sandbox of the worker
# descriptor 0  a pipe that delivers one line at start-up and is closed when the worker dies
# descriptor 3  a timerfd that expires at the deadline and periodically after it
# descriptor 4  the tags of the sandboxes that may be executing, one per line
# descriptor 5  the log of killed tags
# descriptor 6  a socket whose queue holds files that must stay open while a sandbox exists
# descriptor 7  the read end of a pipe, which gets a line for each expiry of the timer
# descriptor 8  its write end

# Sets $value to what follows the prefix $2 in the file $1.
read_field() {
  value=
  while read -r line; do
    case $line in
      "$2"*)
        value=${line#"$2"}
        return
        ;;
    esac
  done <"$1"
}

# Kills the process groups of the given processes. A group is killed atomically with respect to
# fork, and never spans sandboxes. Unlike the file stat, status does not wait for an exec.
kill_groups() {
  for pid; do
    read_field "$pid/status" NSpgid:
    group=${value#?}
    group=${group%%[!0-9]*}
    [ "$group" -gt 1 ] && kill -KILL "-$group"
  done
}

# Kills the processes whose tag matches $1. Zombies keep their tags, so this ends when a scan finds
# nothing new. A killed process cannot fork.
kill_tagged() {
  previous=
  while
    files=$(echo [0-9]*/limits | xargs grep -l -e "$1")
    [ "$files" != "$previous" ]
  do
    for file in $files; do
      kill_groups "${file%/limits}"
    done
    previous=$files
  done
}

# Sets $children to the children of the given processes.
list_children() {
  children=
  for pid; do
    for file in "$pid"/task/*/children; do
      line=
      read -r line <"$file"
      children=$children${line:+ $line}
    done
  done
}

# Sets $roots to processes among which is every root of a sandbox's process tree.
list_roots() {
  read_field self/status PPid:
  if [ "$value" -eq "$PPID" ]; then
    list_children "$PPID"
    roots=$children
  else
    set -- [0-9]*
    roots=$*
  fi
}

# Kills the process trees whose roots have a tag in $tags, until a pass finds nothing new.
# shellcheck disable=SC2086 # The variables hold lists of numbers.
kill_armed_trees() {
  killed=
  while
    previous=$killed
    killed=
    list_roots
    for root in $roots; do
      read_field "$root/limits" 'Max file locks'
      set -- $value ''
      case " $tags " in
        *" ${2:-none} "*)
          tree=
          children=$root
          while [ -n "$children" ]; do
            tree="$tree $children"
            list_children $children
          done
          kill_groups $tree
          killed=$killed$tree
          ;;
      esac
    done
    [ "$killed" != "$previous" ]
  do :; done
}

# Sets $tags to the tags of descriptor 4. A row that changes while it is read yields a shorter line.
read_armed_tags() {
  tags=
  while read -r line; do
    [ "${#line}" -eq 18 ] && tags="$tags $line"
  done <self/fd/4
}

# An expired timer repeats within a second, so a later expiry means that the lease has been renewed.
is_renewed() {
  read_field self/fdinfo/3 'it_value: ('
  [ "${value%%,*}" -gt 0 ]
}

cd /proc && read -r _ || exit

exec 9<&0
{
  while read -r _ <&9; do :; done
  kill_tagged "$1"
  kill -KILL 0
} &

# Each count has 8 bytes. dd ends a record of 7 with a line break once it has read the next byte.
{
  dd ibs=8 obs=1 cbs=7 conv=unblock <&3 >&8
  kill -KILL 0
} &

# This loop runs in the worker's own child, which the worker restarts if it exits.
while read -r _ <&7; do
  read_armed_tags
  # This script may have been delayed until after a renewal, and the table changes with that.
  if [ -n "$tags" ] && ! is_renewed; then
    # shellcheck disable=SC2086 # One line per tag.
    printf '%s\n' $tags >>self/fd/5
    kill_armed_trees
  fi
done
