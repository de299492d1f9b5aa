# Evaluates every CTestTestfile.cmake below the working directory without any effect, so that
# CMake's trace shows the arguments of each add_test.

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

subdirs("${CMAKE_BINARY_DIR}")
