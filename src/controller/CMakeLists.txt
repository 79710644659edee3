dyad_add_module(controller DEPENDS dyad_failover dyad_iscsi dyad_nvme)
dyad_add_program(dyad-controller DEPENDS CLI11::CLI11 dyad_api dyad_controller
                 dyad_portal_takeover dyad_upgrade)
