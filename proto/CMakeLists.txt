# One line per schema: its name, then the schemas that it imports.
godwit_add_proto(log)
