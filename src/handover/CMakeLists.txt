godwit_add_library(handover
  SOURCES destination.cc handover_service.cc placement.cc source.cc
  DEPENDS godwit::addresses godwit::sessions)
