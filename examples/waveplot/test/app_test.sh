# shellcheck shell=sh
check_equal() {
  if [ "$2" -eq "$3" ]; then echo "PASS $1"; else echo "FAIL $1"; fi
}

check_equal "the plot has 11 rows" "$(bin/waveplot | wc -l)" 11
check_equal "the plot has 72 points" "$(bin/waveplot | tr -cd '*' | wc -c)" 72
