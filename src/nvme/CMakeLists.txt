dyad_add_module(nvme DEPENDS dyad_frontend dyad_wire)
