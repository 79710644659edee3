dyad_add_module(scsi DEPENDS dyad_frontend)
