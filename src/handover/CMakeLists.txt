godwit_add_library(handover
  SOURCES destination.cc handover_service.cc placement.cc root_checker.cc source.cc
  DEPENDS godwit::addresses godwit::sessions)
