# Defines the commands of CTest, so that subdirs() evaluates every CTestTestfile.cmake below a
# directory and CMake's trace shows the arguments of each add_test. Only CTest itself says which
# tests exist.

cmake_policy(VERSION 3.17)

# GoogleTest's discovery script would take itself for the main one.
unset(CMAKE_SCRIPT_MODE_FILE)

function(add_test)
endfunction()

function(set_tests_properties)
endfunction()

function(set_directory_properties)
endfunction()

function(subdirs)
  foreach(directory IN LISTS ARGV)
    get_filename_component(directory "${directory}" ABSOLUTE BASE_DIR "${CMAKE_CURRENT_LIST_DIR}")
    include("${directory}/CTestTestfile.cmake" OPTIONAL)
  endforeach()
endfunction()
