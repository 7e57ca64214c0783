# One line per schema: its name, then the schemas that it imports.
godwit_add_proto(log)
godwit_add_proto(membership)
godwit_add_proto(peer)
godwit_add_proto(records)
godwit_add_proto(recovery records)
godwit_add_proto(admin)
godwit_add_proto(client admin)
godwit_add_proto(files)
