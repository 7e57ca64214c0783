godwit_add_test(inspection SOURCES claim_ages_test.cc report_merge_test.cc DEPENDS godwit::inspection)
