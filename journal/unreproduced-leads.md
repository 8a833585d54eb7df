# Leads that are not reproduced yet

