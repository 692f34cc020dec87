#include "simulation/environment/simulation.h"
