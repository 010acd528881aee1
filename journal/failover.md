# Routing around stalled and slow machines
