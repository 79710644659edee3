add_library(dyad_test_main STATIC EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(dyad_test_main PUBLIC dyad_base GTest::gmock)
