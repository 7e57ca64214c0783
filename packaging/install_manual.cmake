# Installs the pages for users, at install time. A link to anything else becomes plain text.
# Requires: source_directory and manual_directory.
string(JOIN "|" developer_pages architecture benchmarks budgets fault-tests membership names
  notification records simulator smb-comparison testing)
set(developer_pages "(${developer_pages})\\.md")
file(GLOB pages ${source_directory}/docs/*.md)
list(FILTER pages EXCLUDE REGEX "/${developer_pages}$")
foreach(page IN LISTS pages ITEMS ${source_directory}/CHANGELOG.md)
  file(READ ${page} text)
  string(REPLACE "](../CHANGELOG.md" "](CHANGELOG.md" text "${text}")
  string(REPLACE "](docs/" "](" text "${text}")
  string(REGEX REPLACE "\\[([^][]*)\\]\\((\\.\\./|plots/|internals/|${developer_pages})[^)]*\\)" "\\1"
    text "${text}")
  cmake_path(GET page FILENAME name)
  file(WRITE $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/${manual_directory}/${name} "${text}")
endforeach()
