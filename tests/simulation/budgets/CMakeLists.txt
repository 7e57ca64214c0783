godwit_add_test(budget
  SOURCES budget_test.cc cost_meter.cc desktop.cc
  DEPENDS godwit::cluster_simulation godwit::smb_desktop)
target_compile_definitions(budget_test PRIVATE
  GODWIT_BUDGETS_PATH="${PROJECT_SOURCE_DIR}/docs/budgets.md")
