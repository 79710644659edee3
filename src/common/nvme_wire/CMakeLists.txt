dyad_add_module(nvme_wire DEPENDS dyad_base)
